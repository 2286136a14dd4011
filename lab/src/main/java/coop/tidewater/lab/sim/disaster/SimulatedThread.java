package coop.tidewater.lab.sim.disaster;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs its tasks in order, each a moment after it could have, and now and then much later. */
final class SimulatedThread extends AbstractExecutorService {
    private static final long USUAL_DELAY_MICROS = 1_000;
    private static final long STALL_MICROS = 300_000;
    private static final int TASKS_PER_STALL = 400;

    private final Computer computer;

    /** For how much longer it is to begin no task. */
    private final LongSupplier heldMicros;

    private final boolean mayWait;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isClosed;

    private @Nullable Coroutine running;

    /** @param mayWait whether a task may wait for others. That takes a real thread for each, so few do */
    SimulatedThread(Computer computer, LongSupplier heldMicros, boolean mayWait) {
        this.heldMicros = heldMicros;
        this.mayWait = mayWait;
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
                    if (isClosed) {
                        return;
                    }
                    if (mayWait) {
                        running = new Coroutine(() -> computer.story().during(this::runNext));
                        running.resume();
                    } else {
                        runNext();
                    }
                });
    }

    private void runNext() {
        tasks.element().run();
        tasks.remove();
        if (!tasks.isEmpty()) {
            awaitTurn();
        }
    }

    @Override
    public void shutdown() {
        isClosed = true;
        while (running != null && !running.hasEnded()) {
            running.resume();
        }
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
