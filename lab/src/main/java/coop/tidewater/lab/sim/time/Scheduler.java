package coop.tidewater.lab.sim.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs all agendas forward, one window at a time. A window is no longer than the shortest delay between two actors, so
 * within one they cannot affect each other, and any number of threads gives the same run.
 */
public final class Scheduler implements AutoCloseable {
    private final long windowMicros;
    private final List<Agenda> agendas = new ArrayList<>();
    private final int threads;
    private final ExecutorService helpers = Executors.newCachedThreadPool();
    private long nowMicros;

    public Scheduler(long windowMicros, int threads) {
        this.windowMicros = windowMicros;
        this.threads = threads;
    }

    public Agenda newAgenda() {
        agendas.add(new Agenda(agendas.size(), windowMicros));
        return agendas.getLast();
    }

    public long nowMicros() {
        return nowMicros;
    }

    /** When this returns no actor is running, and the caller may touch any of them. */
    public void runUntil(long endMicros) {
        while (nowMicros < endMicros) {
            nowMicros = Math.min(endMicros, nowMicros + windowMicros);
            if (threads == 1) {
                agendas.forEach(agenda -> agenda.runUntil(nowMicros));
            } else {
                shareWindow();
            }
        }
    }

    private void shareWindow() {
        var taken = new AtomicInteger();
        Runnable share = () -> {
            for (int next = taken.getAndIncrement(); next < agendas.size(); next = taken.getAndIncrement()) {
                agendas.get(next).runUntil(nowMicros);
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
