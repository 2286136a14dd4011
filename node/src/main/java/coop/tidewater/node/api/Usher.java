package coop.tidewater.node.api;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * A thread that works for onlookers. It rests after each job, so that however many there are, they get a fixed
 * share of a core and of the uplink.
 */
final class Usher implements AutoCloseable {
    record Ration(int percentOfACore, int bytesPerSecond, int maxWaiting) {}

    private final CountDownLatch closed = new CountDownLatch(1);
    private final Ration ration;
    private final ThreadPoolExecutor thread;

    Usher(Ration ration) {
        this.ration = ration;
        this.thread = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(ration.maxWaiting()),
                new DefaultThreadFactory("api-usher", true));
    }

    /**
     * False if too many are waiting. The job is skipped if its onlooker has left by then.
     *
     * @param job returns how many bytes it sent
     */
    boolean offer(Channel onlooker, IntSupplier job) {
        try {
            thread.execute(() -> {
                if (onlooker.isActive()) {
                    runAndRest(job);
                }
            });
            return true;
        } catch (RejectedExecutionException e) {
            return false;
        }
    }

    private void runAndRest(IntSupplier job) {
        long startNanos = System.nanoTime();
        long sendingNanos = TimeUnit.SECONDS.toNanos(job.getAsInt()) / ration.bytesPerSecond();
        long workedNanos = System.nanoTime() - startNanos;
        long turnNanos = Math.max(sendingNanos, workedNanos * 100 / ration.percentOfACore());
        try {
            var _ = closed.await(turnNanos - workedNanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void close() {
        closed.countDown();
        thread.close();
    }
}
