package coop.tidewater.node.startup;

import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.genesis.OldPostsCheck;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.node.Node;
import coop.tidewater.node.runtime.Threads;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Runs the {@link OldPostsCheck} to its end, on what the node leaves of a quarter of a core.
 *
 * @param isShortOfTime while the node is, the check rests. A low priority is not enough, since a host throttles all threads alike
 */
public record OldPostsWatch(OldPostsCheck check, Threads threads, BooleanSupplier isShortOfTime) {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());
    private static final int REST_PER_WORK = 3;

    /** It is also how long a node that closes may wait for this. */
    private static final Duration LONGEST_REST = Duration.ofSeconds(1);

    public void startIfDue() {
        if (!check.isDone()) {
            LOG.log(INFO, "the founding state's older posts are checked in the background");
            threads.humblePool("founding-check", 1).execute(this::run);
        }
    }

    private void run() {
        try {
            while (!check.isDone() && !threads.isStopped()) {
                LockSupport.parkNanos(Math.min(LONGEST_REST.toNanos(), restNanosAfterAStep()));
            }
        } catch (RuntimeException e) {
            // If the store is damaged, its next write fails too.
            LOG.log(WARNING, "cannot check the founding state's posts until the next start: " + e.getMessage());
            return;
        }
        if (check.wrongPages() > 0) {
            LOG.log(INFO, check.wrongPages() + " pages of the founding posts were not whole, and come from the peers");
        } else if (check.isDone()) {
            LOG.log(INFO, "the founding state's posts are all as certified");
        }
    }

    private long restNanosAfterAStep() {
        if (isShortOfTime.getAsBoolean()) {
            return Long.MAX_VALUE;
        }
        long beganNanos = System.nanoTime();
        try {
            check.step();
            return REST_PER_WORK * (System.nanoTime() - beganNanos);
        } catch (NotHeldException beingRestored) {
            return Long.MAX_VALUE;
        }
    }
}
