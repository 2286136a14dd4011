package coop.tidewater.node.runtime;

import com.sun.management.OperatingSystemMXBean;
import coop.tidewater.replica.Replica;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells the replica how busy the node is: the share of the time in which inputs were waiting for its thread, or the share of the
 * cores that the process used. That thread has {@link Priority#GRAPH}, so it does not itself feel a full processor.
 */
final class Strain {
    private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();

    private final LongSupplier nanos;
    private final LongSupplier processorNanos;
    private final int cores;

    private long reportedNanos;
    private long reportedProcessorNanos;
    private long idleNanos;

    Strain(LongSupplier nanos, LongSupplier processorNanos, int cores) {
        this.nanos = nanos;
        this.processorNanos = processorNanos;
        this.cores = cores;
        this.reportedNanos = nanos.getAsLong();
        this.reportedProcessorNanos = processorNanos.getAsLong();
    }

    static Strain ofThisProcess() {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return new Strain(System::nanoTime, system::getProcessCpuTime, Runtime.getRuntime().availableProcessors());
    }

    /** The replica's thread had nothing to do for this long. */
    void idled(long forNanos) {
        idleNanos += forNanos;
    }

    void reportIfDue(Replica replica) {
        long elapsedNanos = nanos.getAsLong() - reportedNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            replica.wasBusy(takeShare(), Duration.ofNanos(elapsedNanos).toMillis());
        }
    }

    /** Since the last call. */
    double takeShare() {
        long elapsedNanos = nanos.getAsLong() - reportedNanos;
        long usedNanos = processorNanos.getAsLong() - reportedProcessorNanos;
        double share = Math.max(1 - (double) idleNanos / elapsedNanos, (double) usedNanos / cores / elapsedNanos);
        reportedNanos += elapsedNanos;
        reportedProcessorNanos += usedNanos;
        idleNanos = 0;
        return Math.min(1, share);
    }
}
