package coop.tidewater.client.outbox;

import coop.tidewater.client.Deadline;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.outbox.KeyedStore.Gap;
import coop.tidewater.client.outbox.KeyedStore.Run;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.roster.HistoryId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One account that a {@link KeyedOutbox} signs for: its numbers, and what the store may lack of it. It blocks, and is thread-safe. */
final class KeyedPayer implements AutoCloseable {
    /** Less than a deadline leaves once it is too late to sign. */
    private static final long GLANCE_MILLIS = 500;

    /** What holds from one fence on. */
    record Checked(NumberRange numbers, Optional<Gap> gap, OlderPayments olderPayments, SigningKey signer) {
        /** Whether the store has every key from that run on. */
        boolean hasAllSince(Run run) {
            return gap.filter(found -> found.foundBy().number() > run.number()).isEmpty();
        }

        /** @param terms empty if they are not known */
        boolean mayLack(String key, Optional<Operation.Transfer> terms) {
            return switch (gap.map(Gap::extent).orElse(Gap.Extent.ACCEPTED)) {
                case ANY_KEY -> true;
                case OLDER_PAYMENTS -> olderPayments.mayBeOf(key, terms, signer);
                case ACCEPTED -> false;
            };
        }

        /** A gap that is accepted counts too, since this key is known to be from before it. */
        boolean mayLackASuccessorOf(String key, Action spent) {
            return gap.filter(found -> spent.number() < found.fence())
                    .filter(found -> found.extent() != Gap.Extent.OLDER_PAYMENTS
                            || mayLack(
                                    key,
                                    spent.credit()
                                            .map(paid -> new Operation.Transfer(paid.recipient(), paid.amount()))))
                    .isPresent();
        }
    }

    private record Trace(long number, HistoryId history) {}

    private final LedgerClient client;
    private final Outbox outbox;
    private final Fencing fencing;
    private final Consumer<Gap> onGap;

    private @Nullable CompletableFuture<Checked> check;
    private volatile boolean hasFenced;
    private volatile long supersededFence;
    private @Nullable Trace wanted;
    private boolean isTracing;
    private boolean isClosed;
    private volatile boolean isOvertaken;
    private CompletableFuture<Void> lastLook = CompletableFuture.completedFuture(null);
    private boolean hasLastLookBegun = true;

    /** @param onGap hears that keys get no answer from here on */
    KeyedPayer(Outbox outbox, Fencing fencing, Consumer<Gap> onGap) {
        this.client = fencing.client();
        this.outbox = outbox;
        this.fencing = fencing;
        this.onGap = onGap;
    }

    /** All who wait share one, and the first to come after a failure begins another. */
    synchronized CompletableFuture<Checked> beginCheck() {
        if (check == null
                || (check.isDone() && !(check.state() == Future.State.SUCCESS && serves(check.resultNow())))) {
            var begun = new CompletableFuture<Checked>();
            check = begun;
            Thread.startVirtualThread(() -> {
                try {
                    begun.complete(putUpAFence());
                } catch (IOException | RuntimeException | Error failure) {
                    begun.completeExceptionally(failure);
                }
            });
        }
        return check;
    }

    private boolean serves(Checked done) {
        return done.numbers.servesIn(client.clock().history());
    }

    private Checked putUpAFence() throws IOException {
        NumberRange numbers = fencing.putUp(!hasFenced);
        hasFenced = true;
        synchronized (this) {
            if (isClosed) {
                throw new IOException("the outbox is closed");
            }
            // The folder's other programs go on above, even if a node shows them an old account.
            outbox.reserveFrom(fencing.account(), NumberRange.ceilingOf(numbers.fence()), 1);
        }
        KeyedStore.Records records = fencing.store().recordsOf(fencing.account());
        records.gap().filter(gap -> gap.extent() != Gap.Extent.ACCEPTED).ifPresent(onGap);
        return new Checked(numbers, records.gap(), new OlderPayments(records.olderPayments()), fencing.key());
    }

    Checked checked(Optional<Deadline> deadline) throws IOException {
        while (true) {
            requireNotOvertaken();
            CompletableFuture<Checked> begun = beginCheck();
            Checked done;
            try {
                done = begun.isDone() || deadline.isEmpty()
                        ? begun.join()
                        : begun.copy()
                                .orTimeout(deadline.get().millisToSign(), TimeUnit.MILLISECONDS)
                                .join();
            } catch (CompletionException e) {
                if (e.getCause() instanceof TimeoutException) {
                    throw new IOException(
                            "there was no time to see whether the mirror's store has all earlier keys", e);
                }
                return UnsignedAction.rethrow(Objects.requireNonNull(e.getCause()));
            }
            if (serves(done)) {
                requireNotSuperseded(done);
                return done;
            }
        }
    }

    /** Empty while no fence is up. It does not wait. */
    synchronized Optional<Checked> checkedSoFar() {
        return Optional.ofNullable(check)
                .filter(begun -> begun.state() == Future.State.SUCCESS)
                .map(CompletableFuture::resultNow);
    }

    /**
     * A run cannot tell by itself that it has been resumed from a snapshot of its memory, and so lacks keys. The ledger shows it, since the
     * first life has used numbers that are still free here. So this begins a read of those, which all share who come before it begins.
     */
    synchronized CompletableFuture<Void> lookForAnotherLife() {
        if (hasLastLookBegun) {
            hasLastLookBegun = false;
            lastLook = lastLook.exceptionally(_ -> null)
                    .completeOnTimeout(null, GLANCE_MILLIS, TimeUnit.MILLISECONDS)
                    .thenRunAsync(this::look, Thread::startVirtualThread);
        }
        return lastLook;
    }

    private void look() {
        synchronized (this) {
            hasLastLookBegun = true;
        }
        checkedSoFar()
                .filter(own -> !isOvertaken && serves(own) && fencing.isOvertaken(own.numbers) && serves(own))
                .ifPresent(this::noteOvertaken);
    }

    /** Waits for that look. */
    void requireNoOtherLife(CompletableFuture<Void> look) throws IOException {
        look.join();
        requireNotOvertaken();
    }

    /** Nothing more is signed, and no unknown key gets an answer, until the next run. */
    void noteOvertaken(Checked own) {
        isOvertaken = true;
        try {
            fencing.fileAsOvertaken(own.numbers.fence());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void requireNotOvertaken() throws IOException {
        if (isOvertaken) {
            throw new KeyException(
                    KeyException.Reason.OVERTAKEN,
                    "the mirror must be restarted, since the ledger has actions of its run that it does not know,"
                            + " as after its machine was rolled back");
        }
    }

    /** Neither a later run nor another life of this one may have done what the store lacks. Goes by reads, or fails. */
    void requireNoRival(Checked own) throws IOException {
        CompletableFuture<Void> look = lookForAnotherLife();
        note(own, client.readNewest(fencing.lastFence()).join());
        requireNotSuperseded(own);
        requireNoOtherLife(look);
    }

    /** For when the network may stand still. It goes by the nodes that answer at once. */
    void glanceForALaterFence(Checked own) throws IOException {
        CompletableFuture.allOf(client.nodes().stream()
                        .map(node -> node.read(fencing.lastFence(), client.position())
                                .thenAccept(last -> note(own, last))
                                .exceptionally(_ -> null))
                        .toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, GLANCE_MILLIS, TimeUnit.MILLISECONDS)
                .join();
        requireNotSuperseded(own);
    }

    private void note(Checked own, Reading<Long> last) {
        if (last.value().orElse(0L) > own.numbers.fence() && serves(own)) {
            supersededFence = own.numbers.fence();
        }
    }

    private void requireNotSuperseded(Checked own) throws IOException {
        if (supersededFence == own.numbers.fence()) {
            throw new Fencing.SupersededException();
        }
    }

    /**
     * A key has taken that number without an action. Using it up, as soon as the ledger runs, gives away a copy of the store from before.
     * The highest stands for all.
     */
    synchronized void leaveATrace(long number, HistoryId history) {
        if (wanted == null || !wanted.history.equals(history) || wanted.number < number) {
            wanted = new Trace(number, history);
        }
        if (!isTracing) {
            isTracing = true;
            Thread.startVirtualThread(this::trace);
        }
    }

    private void trace() {
        Optional<Trace> left = Optional.empty();
        for (Optional<Trace> next; (next = traceAfter(left)).isPresent(); ) {
            try {
                fencing.use(next.get().number, next.get().history);
                left = next;
            } catch (IOException | RuntimeException _) {
                new CompletableFuture<>()
                        .completeOnTimeout(true, GLANCE_MILLIS, TimeUnit.MILLISECONDS)
                        .join();
            }
        }
    }

    private synchronized Optional<Trace> traceAfter(Optional<Trace> left) {
        Optional<Trace> next = Optional.ofNullable(wanted)
                .filter(trace -> !isClosed
                        && !left.equals(Optional.of(trace))
                        && trace.history.equals(client.clock().history()));
        isTracing = next.isPresent();
        return next;
    }

    /** It writes nothing more into the outbox's folder. */
    @Override
    public synchronized void close() {
        isClosed = true;
    }
}
