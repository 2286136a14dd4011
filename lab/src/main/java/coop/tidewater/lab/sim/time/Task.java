package coop.tidewater.lab.sim.time;

import org.jspecify.annotations.Nullable;

/** Something that happens at one moment of simulated time. */
public abstract class Task implements Comparable<Task> {
    long dueMicros;

    /** Breaks ties by who set the task and when, so that the order never depends on which thread came first. */
    long serial;

    /** The next in an agenda's unread mail. */
    @Nullable
    Task next;

    protected abstract void run();

    public static Task of(Runnable work) {
        return new Task() {
            @Override
            protected void run() {
                work.run();
            }
        };
    }

    @Override
    public final int compareTo(Task other) {
        return dueMicros != other.dueMicros
                ? Long.compare(dueMicros, other.dueMicros)
                : Long.compare(serial, other.serial);
    }
}
