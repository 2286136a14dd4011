package coop.tidewater.node.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Holds tasks back, in their order, until it is opened. No thread waits at it, so one that never opens keeps nothing from closing. */
public final class Gate {
    private final List<Runnable> held = new ArrayList<>();
    private volatile boolean isOpen;

    public Executor before(Executor thread) {
        return task -> {
            if (isOpen || !holds(() -> thread.execute(task))) {
                thread.execute(task);
            }
        };
    }

    private synchronized boolean holds(Runnable handOver) {
        return !isOpen && held.add(handOver);
    }

    public synchronized void open() {
        held.forEach(Runnable::run);
        held.clear();
        isOpen = true;
    }
}
