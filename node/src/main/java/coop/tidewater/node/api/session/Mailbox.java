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

    /** An acknowledgement waits so long for an answer to share its packet with. */
    private static final long ACKNOWLEDGEMENT_DELAY_NANOS = 10_000_000;

    /** They are a gateway's credit, so this many do not wait. */
    private static final int ACKNOWLEDGEMENTS_AT_ONCE = 16;

    private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isWakeDue = new AtomicBoolean();
    private final AtomicBoolean isLateWakeDue = new AtomicBoolean();
    private final AtomicInteger urgency = new AtomicInteger();
    private final AtomicInteger receipts = new AtomicInteger();
    private final AtomicInteger earnings = new AtomicInteger();
    private volatile int lastCoop;

    void add(Letter letter) {
        letters.add(letter);
        urgency.addAndGet(letter.response == null ? 1 : ACKNOWLEDGEMENTS_AT_ONCE);
    }

    boolean isUrgent() {
        return urgency.get() >= ACKNOWLEDGEMENTS_AT_ONCE;
    }

    /** Has the I/O thread run that in time for what is here, unless it is about to already. */
    void wake(IoThread thread, Runnable empty) {
        boolean isUrgent = isUrgent();
        AtomicBoolean isDue = isUrgent ? isWakeDue : isLateWakeDue;
        if (isDue.get() || isDue.getAndSet(true)) {
            return;
        }
        Runnable task = () -> {
            isDue.set(false);
            empty.run();
        };
        if (isUrgent) {
            thread.post(task);
        } else {
            thread.postAfter(ACKNOWLEDGEMENT_DELAY_NANOS, task);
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

    /** Every letter must be polled after this. */
    Takings takeTakings() {
        urgency.set(0);
        return new Takings(receipts.getAndSet(0), earnings.getAndSet(0), lastCoop);
    }

    void clear() {
        letters.clear();
    }
}
