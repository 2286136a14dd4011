package coop.tidewater.lab.sim.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs all actors forward, one window at a time. A window is no longer than the shortest delay between two actors, so
 * within one they cannot affect each other, and any number of threads gives the same run.
 */
public final class Scheduler implements AutoCloseable {
    private final long windowMicros;
    private final List<Actor> actors = new ArrayList<>();
    private final int threads;
    private final ExecutorService helpers = Executors.newCachedThreadPool();
    private long nowMicros;

    public Scheduler(long windowMicros, int threads) {
        this.windowMicros = windowMicros;
        this.threads = threads;
    }

    public Actor newActor() {
        actors.add(new Actor(actors.size(), windowMicros));
        return actors.getLast();
    }

    public long nowMicros() {
        return nowMicros;
    }

    /** When this returns no actor is running, and the caller may touch any of them. */
    public void runUntil(long endMicros) {
        while (nowMicros < endMicros) {
            nowMicros = Math.min(endMicros, nowMicros + windowMicros);
            if (threads == 1) {
                actors.forEach(actor -> actor.runUntil(nowMicros));
            } else {
                shareWindow();
            }
        }
    }

    private void shareWindow() {
        var taken = new AtomicInteger();
        Runnable share = () -> {
            for (int next = taken.getAndIncrement(); next < actors.size(); next = taken.getAndIncrement()) {
                actors.get(next).runUntil(nowMicros);
            }
        };
        var shares = new CompletableFuture<?>[threads];
        Arrays.setAll(shares, _ -> CompletableFuture.runAsync(share, helpers));
        CompletableFuture.allOf(shares).join();
    }

    @Override
    public void close() {
        helpers.close();
    }
}
