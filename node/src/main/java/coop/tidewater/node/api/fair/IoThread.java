package coop.tidewater.node.api.fair;

import coop.tidewater.node.api.request.DoorClock;
import java.util.concurrent.Executor;

/** A thread that owns some of the clients' connections, from their sockets to their replies. Once it has stopped, it drops what it is given. */
public interface IoThread extends Executor {
    void post(Runnable task);

    @Override
    default void execute(Runnable task) {
        post(task);
    }

    /** At once, if this is that thread. */
    default void run(Runnable task) {
        if (isCurrent()) {
            task.run();
        } else {
            post(task);
        }
    }

    void postAfter(long delayNanos, Runnable task);

    boolean isCurrent();

    DoorClock clock();
}
