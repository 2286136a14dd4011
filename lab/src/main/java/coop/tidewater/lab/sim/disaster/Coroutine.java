package coop.tidewater.lab.sim.disaster;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A task that can wait in simulated time. It has a thread, which runs only while the simulator's waits, so a seed still runs alike. */
final class Coroutine {
    private static final ScopedValue<Coroutine> CURRENT = ScopedValue.newInstance();

    private final Semaphore tasksTurn = new Semaphore(0);
    private final Semaphore simulatorsTurn = new Semaphore(0);
    private int resumptions;
    private boolean hasEnded;
    private @Nullable Throwable failure;

    /** It begins at the first {@link #resume}. */
    Coroutine(Runnable task) {
        Thread.ofPlatform().daemon().start(() -> {
            tasksTurn.acquireUninterruptibly();
            try {
                ScopedValue.where(CURRENT, this).run(task);
            } catch (RuntimeException | Error thrown) {
                failure = thrown;
            }
            hasEnded = true;
            simulatorsTurn.release();
        });
    }

    /** Suspends the calling task. The schedule is given what resumes it, of which only the first call counts. */
    static void suspend(Consumer<Runnable> schedule) {
        Coroutine own = CURRENT.orElseThrow(() -> new IllegalStateException("this thread must not wait for others"));
        int before = own.resumptions;
        schedule.accept(() -> {
            if (own.resumptions == before) {
                own.resume();
            }
        });
        own.simulatorsTurn.release();
        own.tasksTurn.acquireUninterruptibly();
    }

    /** Returns when the task ends or is suspended, and throws what it threw. */
    void resume() {
        resumptions++;
        tasksTurn.release();
        simulatorsTurn.acquireUninterruptibly();
        switch (failure) {
            case RuntimeException thrown -> throw thrown;
            case Error thrown -> throw thrown;
            case null, default -> {}
        }
    }

    boolean hasEnded() {
        return hasEnded;
    }
}
