package coop.tidewater.lab.load;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** The one thread on which all of a share's clients live, so that none of their state needs a lock. */
final class Loop implements Executor {
    private record Timer(double seconds, Runnable task) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return Double.compare(seconds, other.seconds);
        }
    }

    /** So that a flood of answers cannot keep new requests from going out on time. */
    private static final int MAX_TASKS_PER_TURN = 4096;

    private final RunClock clock;
    private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
    private final Queue<Timer> timers = new PriorityQueue<>();

    Loop(RunClock clock) {
        this.clock = clock;
    }

    double seconds() {
        return clock.seconds();
    }

    /** From any thread. */
    @Override
    public void execute(Runnable task) {
        inbox.add(task);
    }

    /** From the loop's own thread. */
    void at(double seconds, Runnable task) {
        timers.add(new Timer(seconds, task));
    }

    /** Runs what is ready, and says whether that was all. */
    boolean turn() {
        // Read first: an answer that came before a timer's moment is then seen before that timer fires.
        double now = clock.seconds();
        for (int count = 0; count < MAX_TASKS_PER_TURN; count++) {
            Runnable task = inbox.poll();
            if (task == null) {
                while (!timers.isEmpty() && timers.element().seconds() <= now) {
                    timers.remove().task().run();
                }
                return true;
            }
            task.run();
        }
        return false;
    }
}
