package coop.tidewater.lab.crowd;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** The time of one share's clients, real or simulated, in seconds since the first phase began. All tasks run on one thread. */
public interface Timers {
    double seconds();

    /** The task runs once {@link #seconds} has reached that time, and never from within this call. */
    void at(double seconds, Runnable task);

    /** For work that would hold up the clients' thread, if there is another. */
    default <T> void compute(Supplier<T> work, Consumer<T> then) {
        then.accept(work.get());
    }
}
