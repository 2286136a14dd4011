package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.proof.Receipt;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Takes one action to a proved end. It submits the action, and does not count on those nodes to say when it has expired: once block time has
 * passed that, it reads whether the number is used. Clocks decide only when it looks. It runs on the client's thread.
 */
final class FateSearch {
    private static final long LOOK_AGAIN_MILLIS = 250;

    private final LedgerClient client;
    private final BlockWatch watch;
    private final ScheduledExecutorService thread;
    private final Action action;
    private final CompletableFuture<Fate> result;
    private final CompletableFuture<Boolean> hasExpired = new CompletableFuture<>();
    private boolean isLooking;

    FateSearch(
            LedgerClient client,
            BlockWatch watch,
            ScheduledExecutorService thread,
            Action action,
            CompletableFuture<Fate> result) {
        this.client = client;
        this.watch = watch;
        this.thread = thread;
        this.action = action;
        this.result = result;
    }

    /** @param patience counts from the action's expiry, if that is as near as a deadline's, and otherwise from now */
    void begin(Duration patience) {
        long lifeMillis = Math.max(0, client.clock().millisUntil(action.expiryMillis()));
        boolean expiresSoon = action.expiryMillis() != Action.NO_EXPIRY && lifeMillis <= Deadline.LONGEST.toMillis();
        CompletableFuture<Receipt> submitted = client.submit(action);
        Future<?> expiry = expiresSoon
                ? after(lifeMillis, () -> watch.await(action.expiryMillis(), hasExpired))
                : CompletableFuture.completedFuture(false);
        Future<?> limit = after(
                (expiresSoon ? lifeMillis : 0) + patience.toMillis(),
                () -> result.completeExceptionally(new UnsettledException(action)));
        var _ = result.whenComplete((_, _) -> {
            expiry.cancel(false);
            limit.cancel(false);
            hasExpired.complete(false);
            submitted.cancel(false);
        });
        var _ = hasExpired.thenRun(this::beginToLook);
        var _ = submitted.whenComplete((receipt, failure) -> {
            if (failure == null) {
                result.complete(new Fate.Applied(receipt));
            } else if (failure instanceof ActionClosedException closed) {
                if (closed.standing() == Standing.EXPIRED) {
                    result.complete(new Fate.Lapsed());
                }
                beginToLook();
            }
        });
    }

    private void beginToLook() {
        if (!isLooking && !result.isDone()) {
            isLooking = true;
            Thread.startVirtualThread(this::look);
        }
    }

    private void look() {
        while (!result.isDone()) {
            try {
                Fate fate = Fate.of(client, action, client.readClosed(action).join());
                if (!(fate instanceof Fate.Open)) {
                    result.complete(fate);
                }
            } catch (CompletionException | LedgerException _) {
                // Its patience is not over.
            }
            var _ = result.handle((_, _) -> true)
                    .completeOnTimeout(false, LOOK_AGAIN_MILLIS, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private Future<?> after(long millis, Runnable step) {
        return thread.schedule(step, millis, TimeUnit.MILLISECONDS);
    }
}
