package coop.tidewater.node.api.fair;

import coop.tidewater.replica.host.FairQueue;
import coop.tidewater.replica.host.FairShare;
import coop.tidewater.replica.host.TokenBucket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one resource among {@link Source}s: a pool of threads, the I/O thread itself, or the uplink. Each
 * job is charged what it turned out to take, so no list of prices can be out of date. Only the I/O thread calls it.
 */
public final class FairScheduler {
    /** The I/O thread looks at its sockets again after running jobs for this long. */
    private static final long SLICE_NANOS = 1_000_000;

    /** A resource that is rationed may be used without a pause for this long. */
    private static final double BURST_NANOS = 10_000_000;

    private static final double NANOS_PER_SECOND = 1e9;

    final class Job {
        private final Source source;
        private final List<FairShare> path;
        private final int slots;
        private final Supplier<CompletableFuture<Long>> work;
        private final Runnable then;

        private Job(
                Source source, List<FairShare> path, int slots, Supplier<CompletableFuture<Long>> work, Runnable then) {
            this.source = source;
            this.path = path;
            this.slots = slots;
            this.work = work;
            this.then = then;
        }

        /** It must be waiting still. */
        void cancel() {
            waiting.withdraw(path, this);
        }
    }

    private final IoThread loop;
    private final @Nullable Executor pool;
    private final FairQueue<Job> waiting = new FairQueue<>();
    private final TokenBucket ration = new TokenBucket();
    private double share = Double.POSITIVE_INFINITY;
    private LongSupplier pauseNanos = () -> 0;
    private int freeSlots;
    private boolean isDispatchDue;

    /** For jobs that run on the I/O thread. */
    public FairScheduler(IoThread loop) {
        this(loop, null, 1);
    }

    /** @param slots no job begins while those in the pool take this many */
    public FairScheduler(IoThread loop, @Nullable Executor pool, int slots) {
        this.loop = loop;
        this.pool = pool;
        this.freeSlots = slots;
    }

    /** From now on its jobs get only this part of the time, however many there are. */
    public FairScheduler rationedTo(double shareOfTime) {
        share = shareOfTime;
        return this;
    }

    /** For jobs that use up something other than time. None begins while that says to wait. */
    public FairScheduler pausedBy(LongSupplier nanos) {
        pauseNanos = nanos;
        return this;
    }

    /**
     * @param work returns the nanoseconds that it is to be charged beyond those that it ran for
     * @param then runs on the I/O thread after the work. Neither runs if the source's connection closes first.
     */
    public void schedule(Source source, LongSupplier work, Runnable then) {
        schedule(source, source.path(), 1, () -> CompletableFuture.completedFuture(work.getAsLong()), then);
    }

    /**
     * @param slots how many it takes. A short job must take few, since a slot is refilled only when the I/O thread next wakes
     * @param work in a pool it may end later, and keeps its slots until then
     */
    public void schedule(
            Source source, List<FairShare> path, int slots, Supplier<CompletableFuture<Long>> work, Runnable then) {
        var job = new Job(source, path, slots, work, then);
        source.jobs.add(job);
        waiting.add(job.path, job);
        dispatchSoon();
    }

    /** For work that could not wait for its turn. */
    public void charge(Source source, long nanos) {
        waiting.charge(source.path(), (double) nanos);
    }

    /** Never at once: all sockets that are ready must first have had their say, or the first to be read would win. */
    private void dispatchSoon() {
        if (!isDispatchDue && freeSlots > 0 && !waiting.isEmpty()) {
            isDispatchDue = true;
            loop.post(this::dispatch);
        }
    }

    private void dispatch() {
        long startNanos = loop.clock().nowNanos();
        try {
            while (freeSlots > 0 && !waiting.isEmpty() && restNanos() == 0) {
                begin(waiting.remove());
                if (loop.clock().nowNanos() - startNanos > SLICE_NANOS) {
                    break;
                }
            }
        } finally {
            isDispatchDue = freeSlots > 0 && !waiting.isEmpty();
            if (isDispatchDue) {
                loop.postAfter(restNanos(), this::dispatch);
            }
        }
    }

    private long restNanos() {
        if (share == Double.POSITIVE_INFINITY) {
            return pauseNanos.getAsLong();
        }
        double balance = ration.refill(loop.clock().nowMillis(), share * NANOS_PER_SECOND, BURST_NANOS);
        return balance > 0 ? 0 : Math.max(SLICE_NANOS, (long) (-balance / share));
    }

    private void begin(Job job) {

        job.source.jobs.remove(job);
        if (pool == null) {
            end(job, timed(job).join());
            return;
        }
        freeSlots -= job.slots;
        pool.execute(() -> {
            CompletableFuture<Long> spent = CompletableFuture.completedFuture(0L);
            try {
                spent = timed(job);
            } finally {
                spent.exceptionally(_ -> 0L)
                        .thenAccept(nanos -> loop.post(() -> {
                            freeSlots += job.slots;
                            dispatchSoon();
                            end(job, nanos);
                        }));
            }
        });
    }

    private CompletableFuture<Long> timed(Job job) {
        long startNanos = loop.clock().nowNanos();
        CompletableFuture<Long> beyond = job.work.get();
        long ranNanos = loop.clock().nowNanos() - startNanos;
        return beyond.thenApply(nanos -> nanos + ranNanos);
    }

    private void end(Job job, long workNanos) {
        long startNanos = loop.clock().nowNanos();
        job.then.run();
        long nanos = workNanos + loop.clock().nowNanos() - startNanos;
        waiting.charge(job.path, (double) nanos);
        ration.spend(nanos);
    }
}
