package coop.tidewater.lab.sim.time;

import org.jspecify.annotations.Nullable;

/** Something that happens at one moment of simulated time. */
public abstract class ScheduledTask implements Comparable<ScheduledTask> {
    long dueMicros;

    /** Breaks ties by who set the task and when, so that the order never depends on which thread came first. */
    long serial;

    /** The next in an actor's unread mail. */
    @Nullable
    ScheduledTask next;

    protected abstract void run();

    public static ScheduledTask of(Runnable work) {
        return new ScheduledTask() {
            @Override
            protected void run() {
                work.run();
            }
        };
    }

    @Override
    public final int compareTo(ScheduledTask other) {
        return dueMicros != other.dueMicros
                ? Long.compare(dueMicros, other.dueMicros)
                : Long.compare(serial, other.serial);
    }
}
