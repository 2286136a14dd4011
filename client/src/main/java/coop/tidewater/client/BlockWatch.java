package coop.tidewater.client;

import coop.tidewater.client.transport.Attempts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Waits for block time to pass. However many wait, it asks one node at a time, each in turn, and waits for none of them. So a stall
 * costs a few reads a second, and a node that is silent or shows old blocks costs one turn.
 */
final class BlockWatch {
    private static final long TURN_MILLIS = 100;
    private static final long TURN_IN_A_STALL_MILLIS = 500;
    private static final long STALL_AFTER_MILLIS = 5_000;

    /** Only a node's own progress shows a device with a wrong clock that time runs. So of many nodes, a few are asked again and again. */
    private static final int GROUP = 8;

    private static final int TURNS_PER_GROUP = 32;

    private record Waiter(long blockMillis, CompletableFuture<Boolean> passed) {}

    private final LedgerClock clock;
    private final ScheduledExecutorService thread;
    private final IntFunction<CompletableFuture<?>> look;
    private List<Waiter> waiters = new ArrayList<>();
    private boolean isLooking;
    private long newestWaiterMillis;
    private int turn;

    /** @param look shows the clock a block of the node whose turn it is. The first turn is 0 */
    BlockWatch(LedgerClock clock, ScheduledExecutorService thread, IntFunction<CompletableFuture<?>> look) {
        this.clock = clock;
        this.thread = thread;
        this.look = look;
    }

    /** On the client's thread. It completes the future with true once a later block is verified, unless the caller has ended it. */
    void await(long blockMillis, CompletableFuture<Boolean> passed) {
        if (clock.newestBlockMillis() > blockMillis) {
            passed.complete(true);
            return;
        }
        waiters.add(new Waiter(blockMillis, passed));
        newestWaiterMillis = Attempts.nowMillis();
        if (!isLooking) {
            isLooking = true;
            turn = 0;
            takeTurn();
        }
    }

    private void takeTurn() {
        release();
        isLooking = !waiters.isEmpty();
        if (isLooking) {
            boolean isStalled = Attempts.nowMillis() - newestWaiterMillis > STALL_AFTER_MILLIS;
            var _ = thread.schedule(
                    this::takeTurn, isStalled ? TURN_IN_A_STALL_MILLIS : TURN_MILLIS, TimeUnit.MILLISECONDS);
            var _ = look.apply(turn / TURNS_PER_GROUP * GROUP + turn++ % GROUP).thenRun(this::release);
        }
    }

    private void release() {
        List<Waiter> all = waiters;
        waiters = new ArrayList<>();
        for (Waiter waiter : all) {
            if (clock.newestBlockMillis() > waiter.blockMillis) {
                waiter.passed.complete(true);
            } else if (!waiter.passed.isDone()) {
                waiters.add(waiter);
            }
        }
    }
}
