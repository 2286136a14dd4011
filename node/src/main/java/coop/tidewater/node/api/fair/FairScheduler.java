package coop.tidewater.node.api.fair;

import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.replica.host.FairQueue;
import coop.tidewater.replica.host.FairShare;
import coop.tidewater.replica.host.TokenBucket;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time of one resource among {@link Source}s: a pool of threads, an I/O thread, or the uplink. Each
 * job is charged what it turned out to take, so no list of prices can be out of date. Each source calls it on its own I/O thread, so all
 * connections stand in one queue for what they share. No job runs under its lock.
 */
public final class FairScheduler {
    /** The I/O thread looks at its sockets again after running jobs for this long. */
    private static final long SLICE_NANOS = 1_000_000;

    /** A resource that is rationed may be used without a pause for this long. */
    private static final double BURST_NANOS = 10_000_000;

    /** An I/O thread that has had jobs waiting for so long without a break is contended. */
    private static final long CALM_NANOS = 10_000_000;

    private static final double NANOS_PER_SECOND = 1e9;

    final class Job {
        private final Source source;
        private final List<FairShare> path;
        private final int slots;
        private final Supplier<CompletableFuture<Long>> work;
        private final Runnable then;
        /** It is in the fair queue, or was when it began. */
        private boolean isCounted;

        private boolean isWaiting = true;

        private Job(
                Source source, List<FairShare> path, int slots, Supplier<CompletableFuture<Long>> work, Runnable then) {
            this.source = source;
            this.path = path;
            this.slots = slots;
            this.work = work;
            this.then = then;
        }

        void cancel() {
            synchronized (FairScheduler.this) {
                if (isWaiting) {
                    isWaiting = false;
                    if (isCounted) {
                        waiting.withdraw(path, this);
                    } else {
                        uncontended.remove(this);
                    }
                }
            }
        }
    }

    private final DoorClock clock;
    private final @Nullable Executor pool;
    private final FairQueue<Job> waiting = new FairQueue<>();
    /** While an I/O thread keeps up, the order of its jobs hardly matters, and to count them would cost as much as a read. */
    private final Queue<Job> uncontended = new ArrayDeque<>();

    private long uncontendedSinceNanos;
    private final TokenBucket ration = new TokenBucket();
    private double share = Double.POSITIVE_INFINITY;
    private LongSupplier pauseNanos = () -> 0;
    private int freeSlots;
    private boolean isDispatchDue;

    /** For jobs that run on an I/O thread: on that of their sources, if all have the same. */
    public FairScheduler(DoorClock clock) {
        this(clock, null, 1);
    }

    /** @param slots no job begins while those in the pool take this many */
    public FairScheduler(DoorClock clock, @Nullable Executor pool, int slots) {
        this.clock = clock;
        this.pool = pool;
        this.freeSlots = slots;
    }

    /** From now on its jobs get only this part of the time, however many there are. */
    public synchronized FairScheduler rationedTo(double shareOfTime) {
        share = shareOfTime;
        return this;
    }

    /** For jobs that use up something other than time. None begins while that says to wait. */
    public synchronized FairScheduler pausedBy(LongSupplier nanos) {
        pauseNanos = nanos;
        return this;
    }

    /**
     * @param work returns the nanoseconds that it is to be charged beyond those that it ran for
     * @param then runs on the source's thread after the work. Neither runs if the source's connection closes first.
     */
    public void schedule(Source source, List<FairShare> path, LongSupplier work, Runnable then) {
        schedule(source, path, 1, () -> CompletableFuture.completedFuture(work.getAsLong()), then);
    }

    /**
     * @param slots how many it takes. A short job must take few, since a slot is refilled only when an I/O thread next wakes
     * @param work in a pool it may end later, and keeps its slots until then
     */
    public synchronized void schedule(
            Source source, List<FairShare> path, int slots, Supplier<CompletableFuture<Long>> work, Runnable then) {
        var job = new Job(source, path, slots, work, then);
        source.jobs.add(job);
        if (isUncontended()) {
            uncontendedSinceNanos = isDispatchDue ? uncontendedSinceNanos : clock.nowNanos();
            uncontended.add(job);
        } else {
            count(job);
        }
        dispatchSoon(source.thread);
    }

    private boolean isUncontended() {
        return pool == null && share == Double.POSITIVE_INFINITY && waiting.isEmpty();
    }

    private void count(Job job) {
        job.isCounted = true;
        waiting.add(job.path, job);
    }

    private boolean canBegin() {
        return freeSlots > 0 && !(waiting.isEmpty() && uncontended.isEmpty());
    }

    /** Takes that much of the ration, if some is left and nobody waits for it. The caller then needs no turn. */
    synchronized boolean takesAtOnce(long nanos) {
        boolean isFree = waiting.isEmpty() && restNanos() == 0;
        if (isFree) {
            ration.spend(nanos);
        }
        return isFree;
    }

    /** For work that could not wait for its turn. */
    public synchronized void charge(Source source, long nanos) {
        if (!isUncontended()) {
            waiting.charge(source.path(), (double) nanos);
        }
    }

    /** Never at once: all sockets that are ready must first have had their say, or the first to be read would win. */
    private void dispatchSoon(IoThread thread) {
        if (!isDispatchDue && canBegin()) {
            isDispatchDue = true;
            thread.post(() -> dispatch(thread));
        }
    }

    private void dispatch(IoThread thread) {
        long startNanos = clock.nowNanos();
        try {
            for (Job job; clock.nowNanos() - startNanos <= SLICE_NANOS && (job = next()) != null; ) {
                begin(job);
            }
        } finally {
            dispatchAgain(thread);
        }
    }

    private synchronized void dispatchAgain(IoThread thread) {
        isDispatchDue = canBegin();
        if (isDispatchDue) {
            thread.postAfter(restNanos(), () -> dispatch(thread));
        }
    }

    private synchronized @Nullable Job next() {
        if (!canBegin() || restNanos() > 0) {
            return null;
        }
        if (!uncontended.isEmpty() && clock.nowNanos() - uncontendedSinceNanos > CALM_NANOS) {
            uncontended.forEach(this::count);
            uncontended.clear();
        }
        Job job = uncontended.isEmpty() ? waiting.remove() : uncontended.remove();
        job.isWaiting = false;
        freeSlots -= pool == null ? 0 : job.slots;
        return job;
    }

    private long restNanos() {
        if (share == Double.POSITIVE_INFINITY) {
            return pauseNanos.getAsLong();
        }
        double balance = ration.refill(clock.nowMillis(), share * NANOS_PER_SECOND, BURST_NANOS);
        return balance > 0 ? 0 : Math.max(SLICE_NANOS, (long) (-balance / share));
    }

    private void begin(Job job) {
        if (pool == null) {
            long nanos = timed(job).join();
            if (job.source.thread.isCurrent()) {
                end(job, nanos);
            } else {
                spend(job, nanos); // The next job must not begin on a ration that this one has used up.
                job.source.thread.post(() -> end(job, 0));
            }
            return;
        }
        pool.execute(() -> {
            CompletableFuture<Long> spent = CompletableFuture.completedFuture(0L);
            try {
                spent = timed(job);
            } finally {
                spent.exceptionally(_ -> 0L).thenAccept(nanos -> job.source.thread.post(() -> end(job, nanos)));
            }
        });
    }

    private CompletableFuture<Long> timed(Job job) {
        long startNanos = clock.nowNanos();
        CompletableFuture<Long> beyond = job.work.get();
        long ranNanos = clock.nowNanos() - startNanos;
        return beyond.thenApply(nanos -> nanos + ranNanos);
    }

    /** Its slots are freed last, so that the turn which it asks for next is in the queue when they are given out. */
    private void end(Job job, long workNanos) {
        long startNanos = clock.nowNanos();
        job.source.jobs.remove(job);
        try {
            job.then.run();
        } finally {
            synchronized (this) {
                spend(job, workNanos + clock.nowNanos() - startNanos);
                freeSlots += pool == null ? 0 : job.slots;
                dispatchSoon(job.source.thread);
            }
        }
    }

    private synchronized void spend(Job job, long nanos) {
        if (job.isCounted) {
            waiting.charge(job.path, (double) nanos);
        }
        ration.spend(nanos);
    }
}
