package coop.tidewater.lab.sim.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Runs all actors forward, one window at a time. A window is no longer than the shortest delay between two actors, so
 * within one they cannot affect each other, and any number of threads gives the same run.
 */
public final class Scheduler implements AutoCloseable {
    private final long windowMicros;
    private final List<List<Actor>> groups = new ArrayList<>();
    private final int threads;
    private final ExecutorService helpers = Executors.newCachedThreadPool();
    private long nowMicros;
    private int actors;

    public Scheduler(long windowMicros, int threads) {
        this.windowMicros = windowMicros;
        this.threads = threads;
    }

    public Actor newActor() {
        return newGroup(1).getFirst();
    }

    /** Actors that may touch each other at any time. */
    public List<Actor> newGroup(int size) {
        groups.add(Stream.generate(() -> new Actor(actors++, windowMicros))
                .limit(size)
                .toList());
        return groups.getLast();
    }

    public long nowMicros() {
        return nowMicros;
    }

    /** When this returns no actor is running, and the caller may touch any of them. */
    public void runUntil(long endMicros) {
        while (nowMicros < endMicros) {
            nowMicros = Math.min(endMicros, nowMicros + windowMicros);
            if (threads == 1) {
                groups.forEach(this::runWindow);
            } else {
                shareWindow();
            }
        }
    }

    private void runWindow(List<Actor> group) {
        if (group.size() == 1) {
            group.getFirst().runUntil(nowMicros);
        } else {
            Actor.runTogether(group, nowMicros);
        }
    }

    private void shareWindow() {
        var taken = new AtomicInteger();
        Runnable share = () -> {
            for (int next = taken.getAndIncrement(); next < groups.size(); next = taken.getAndIncrement()) {
                runWindow(groups.get(next));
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
