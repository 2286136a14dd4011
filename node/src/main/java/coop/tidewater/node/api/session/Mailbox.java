package coop.tidewater.node.api.session;

import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.request.Responder;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.protocol.api.Response;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What other threads have to tell one client, until the I/O thread writes it. */
final class Mailbox {
    /**
     * @param response null for an acknowledgement
     * @param prepared writes a long one
     */
    record Letter(
            Ticket ticket,
            @Nullable Response response,
            @Nullable Runnable prepared) {
        @SuppressWarnings("ReferenceEquality") // It may be of megabytes.
        void write(Responder to, Response released) {
            if (prepared != null && released == response) {
                prepared.run();
            } else {
                to.write(ticket, released);
            }
        }
    }

    /** @param earnings those of the receipts that count toward a rank */
    record Takings(int receipts, int earnings, int coop) {}

    private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWakeDue = new AtomicBoolean();
    private final AtomicInteger receipts = new AtomicInteger();
    private final AtomicInteger earnings = new AtomicInteger();
    private volatile int lastCoop;

    void add(Letter letter) {
        letters.add(letter);
    }

    /** Has the I/O thread run that, unless it is about to already. */
    void wake(IoThread thread, Runnable empty) {
        if (!isWakeDue.get() && !isWakeDue.getAndSet(true)) {
            thread.post(() -> {
                isWakeDue.set(false);
                empty.run();
            });
        }
    }

    boolean isEmpty() {
        return letters.isEmpty();
    }

    @Nullable
    Letter poll() {
        return letters.poll();
    }

    void countReceipt(int coop, boolean earnsRank) {
        lastCoop = coop;
        receipts.incrementAndGet();
        if (earnsRank) {
            earnings.incrementAndGet();
        }
    }

    Takings takeTakings() {
        return new Takings(receipts.getAndSet(0), earnings.getAndSet(0), lastCoop);
    }

    void clear() {
        letters.clear();
    }
}
