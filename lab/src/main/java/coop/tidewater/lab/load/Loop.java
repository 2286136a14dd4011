package coop.tidewater.lab.load;

import coop.tidewater.lab.crowd.Timers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The one thread on which all of a lane's clients live, so that none of their state needs a lock. */
final class Loop implements Timers, Executor {
    /** Timers are rounded up to a tick, and share it: a heap of the peak's 200,000 took over a quarter of this thread. */
    private static final int TICKS_PER_SECOND = 1_000;

    /** So that a flood of answers cannot keep new requests from going out on time. */
    private static final int MAX_TASKS_PER_TURN = 4096;

    private final RunClock clock;
    private final Executor workers;
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
    private final Map<Long, List<Runnable>> timersByTick = new HashMap<>();

    /** The first whose timers have not fired. */
    private long nextTick;

    Loop(RunClock clock, Executor workers) {
        this.workers = workers;
        this.clock = clock;
        nextTick = tickAfter(clock.seconds());
    }

    @Override
    public double seconds() {
        return clock.seconds();
    }

    /** From any thread. */
    @Override
    public void execute(Runnable task) {
        inbox.add(task);
    }

    @Override
    public <T> void compute(Supplier<T> work, Consumer<T> then) {
        workers.execute(() -> {
            T result = work.get();
            execute(() -> then.accept(result));
        });
    }

    /** From the loop's own thread. */
    @Override
    public void at(double seconds, Runnable task) {
        timersByTick
                .computeIfAbsent(Math.max(nextTick, tickAfter(seconds)), _ -> new ArrayList<>())
                .add(task);
    }

    /** Runs what is ready, and says whether that was all. */
    boolean turn() {
        // Read first: an answer that came before a timer's moment is then seen before that timer fires.
        double now = clock.seconds();
        for (int count = 0; count < MAX_TASKS_PER_TURN; count++) {
            Runnable task = inbox.poll();
            if (task == null) {
                return fireTimers(now);
            }
            task.run();
        }
        return false;
    }

    /** If there are more retries than this thread can send, it is they that are late, and not first copies or answers. */
    private boolean fireTimers(double nowSeconds) {
        for (int count = 0; count < MAX_TASKS_PER_TURN / 8; ) {
            if (nextTick >= tickAfter(nowSeconds)) {
                return true;
            }
            List<Runnable> due = timersByTick.remove(nextTick++);
            if (due != null) {
                due.forEach(Runnable::run);
                count += due.size();
            }
        }
        return false;
    }

    private static long tickAfter(double seconds) {
        return (long) (Math.floor(seconds * TICKS_PER_SECOND) + 1);
    }
}
