package coop.tidewater.lab.sim.disaster;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Runs its tasks in order, each a moment after it could have, and now and then much later. */
final class SimulatedThread extends AbstractExecutorService {
    private static final long USUAL_DELAY_MICROS = 1_000;
    private static final long STALL_MICROS = 300_000;
    private static final int TASKS_PER_STALL = 400;

    private final Computer computer;

    /** For how much longer it is to begin no task. */
    private final LongSupplier heldMicros;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isClosed;

    SimulatedThread(Computer computer, LongSupplier heldMicros) {
        this.heldMicros = heldMicros;
        this.computer = computer;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            awaitTurn();
        }
    }

    private void awaitTurn() {
        boolean stalls = computer.random().nextInt(TASKS_PER_STALL) == 0;
        computer.later(
                heldMicros.getAsLong() + computer.random().nextLong(stalls ? STALL_MICROS : USUAL_DELAY_MICROS), () -> {
                    if (!isClosed) {
                        tasks.element().run();
                        tasks.remove();
                        if (!tasks.isEmpty()) {
                            awaitTurn();
                        }
                    }
                });
    }

    @Override
    public void shutdown() {
        isClosed = true;
    }

    @Override
    public List<Runnable> shutdownNow() {
        shutdown();
        return List.copyOf(tasks);
    }

    @Override
    public boolean isShutdown() {
        return isClosed;
    }

    @Override
    public boolean isTerminated() {
        return isClosed;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        return isClosed;
    }
}
