package coop.tidewater.lab.played;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;

/** One thread of the played nodes. Its first failure stops it, and is reported. */
final class Worker implements Executor, AutoCloseable {
    private final ScheduledThreadPoolExecutor thread;
    private final Consumer<String> onCrash;

    Worker(String name, Consumer<String> onCrash) {
        this.onCrash = onCrash;
        thread = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name(name).daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    void after(long millis, Runnable task) {
        var _ = thread.schedule(() -> run(task), millis, MILLISECONDS);
    }

    void repeat(long firstMillis, long periodMillis, Runnable task) {
        var _ = thread.scheduleWithFixedDelay(() -> run(task), firstMillis, periodMillis, MILLISECONDS);
    }

    private void run(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException failure) {
            thread.shutdownNow();
            onCrash.accept("the played nodes failed: " + failure);
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}
