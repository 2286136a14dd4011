package coop.tidewater.lab.sim.cpu;

import java.util.PriorityQueue;
import java.util.function.LongSupplier;

/** Threads that take jobs from one queue: the lowest rank first, and within a rank in order of arrival. */
public final class ThreadPool {
    public interface Job {
        /** A thread has come to it. Returns the work that it takes, or {@link #CANCELLED}. */
        double begin();

        void end();
    }

    public static final double CANCELLED = -1;

    private record Queued(long rank, long serial, Job job) implements Comparable<Queued> {
        @Override
        public int compareTo(Queued other) {
            return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(serial, other.serial);
        }
    }

    private record FixedJob(double workMicros, Runnable then) implements Job {
        @Override
        public double begin() {
            return workMicros;
        }

        @Override
        public void end() {
            then.run();
        }
    }

    private final Processor processor;
    private final Niceness niceness;
    private final PriorityQueue<Queued> queue = new PriorityQueue<>();
    private int idleThreads;
    private long jobsQueued;
    private double owedMicros;
    private LongSupplier restMicros = () -> 0;

    public ThreadPool(Processor processor, int threads, Niceness niceness) {
        this.processor = processor;
        this.idleThreads = threads;
        this.niceness = niceness;
    }

    public void run(long rank, double workMicros, Runnable then) {
        run(rank, new FixedJob(workMicros, then));
    }

    public void run(long rank, Job job) {
        queue.add(new Queued(rank, jobsQueued++, job));
        beginJobs();
    }

    /** Work that nothing waits for. It is done along with the next job, which is cheaper to simulate. */
    public void charge(double workMicros) {
        owedMicros += workMicros;
    }

    /** As if it waited for a disk, which takes no core. */
    public void restAfterEachJob(LongSupplier micros) {
        restMicros = micros;
    }

    /** One of its threads does nothing until the answer is run. */
    public Runnable holdAThread() {
        idleThreads--;
        return this::freeAThread;
    }

    private void freeAThread() {
        idleThreads++;
        beginJobs();
    }

    private void beginJobs() {
        while (idleThreads > 0 && !queue.isEmpty()) {
            Job job = queue.remove().job();
            double workMicros = job.begin();
            if (workMicros != CANCELLED) {
                idleThreads--;
                processor.spend(workMicros + owedMicros, niceness, () -> {
                    job.end();
                    long micros = restMicros.getAsLong();
                    if (micros == 0) {
                        freeAThread();
                    } else {
                        processor.later(micros, this::freeAThread);
                    }
                });
                owedMicros = 0;
            }
        }
    }
}
