package coop.tidewater.node.signatures;

import coop.tidewater.protocol.action.Action;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Gathers the actions that one thread's connections bring, and checks them together on that thread. Alone, a signature costs five times
 * as much. Nothing waits on a quiet node: a batch is due once the last one is {@link #GATHERING_NANOS} old, or when it is full.
 */
public final class ClientSignatures {
    /** An action then waits for this node's next event, which takes ten times as long on average. */
    public static final long GATHERING_NANOS = 5_000_000;

    /** @param nanos the caller's share of the time that its batch took */
    public record Verdicts(boolean[] isGood, long nanos) {}

    /** Runs a task on that same thread, later. */
    public interface Timer {
        void schedule(Runnable task, long delayNanos);
    }

    private record Caller(int actions, Consumer<Verdicts> whenChecked) {}

    private final ActionVerifier verifier;
    private final Timer timer;
    private final LongSupplier nowNanos;
    private List<Caller> callers = new ArrayList<>();
    private List<Action> gathered = new ArrayList<>();
    private boolean isTimerSet;
    private long dueNanos;
    private long cleanNanosEach = Long.MAX_VALUE;

    public ClientSignatures(ActionVerifier verifier, ScheduledExecutorService thread, LongSupplier nowNanos) {
        this(verifier, (task, delayNanos) -> {
            var _ = thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        }, nowNanos);
    }

    public ClientSignatures(ActionVerifier verifier, Timer timer, LongSupplier nowNanos) {
        this.verifier = verifier;
        this.timer = timer;
        this.nowNanos = nowNanos;
        this.dueNanos = nowNanos.getAsLong();
    }

    /** @param whenChecked may be called before this returns, and may check more. It must not throw */
    public void check(List<Action> actions, Consumer<Verdicts> whenChecked) {
        if (actions.isEmpty()) {
            whenChecked.accept(new Verdicts(new boolean[0], 0));
            return;
        }
        callers.add(new Caller(actions.size(), whenChecked));
        gathered.addAll(actions);
        long waitNanos = dueNanos - nowNanos.getAsLong();
        if (waitNanos <= 0 || gathered.size() >= verifier.goodBatchSize()) {
            checkGathered();
        } else if (!isTimerSet) {
            isTimerSet = true;
            timer.schedule(this::timeIsUp, waitNanos);
        }
    }

    private void timeIsUp() {
        isTimerSet = false;
        if (!gathered.isEmpty()) {
            checkGathered();
        }
    }

    private void checkGathered() {
        List<Caller> due = callers;
        List<Action> batch = gathered;
        callers = new ArrayList<>(due.size());
        gathered = new ArrayList<>(batch.size());
        long startNanos = nowNanos.getAsLong();
        dueNanos = startNanos + GATHERING_NANOS;
        boolean[] isGood = verifier.verifyAll(batch);
        long nanosEach = priceOf(isGood, nowNanos.getAsLong() - startNanos);
        int first = 0;
        for (Caller caller : due) {
            boolean[] own = Arrays.copyOfRange(isGood, first, first + caller.actions);
            caller.whenChecked.accept(new Verdicts(own, caller.actions * nanosEach));
            first += caller.actions;
        }
    }

    /** A forgery slows its whole batch. Its sender is fined, and the others pay no more than in the last batch that had none. */
    private long priceOf(boolean[] isGood, long batchNanos) {
        long nanosEach = batchNanos / isGood.length;
        for (boolean good : isGood) {
            if (!good) {
                return Math.min(nanosEach, cleanNanosEach);
            }
        }
        cleanNanosEach = nanosEach;
        return nanosEach;
    }
}
