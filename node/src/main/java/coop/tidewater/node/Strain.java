package coop.tidewater.node;

import com.sun.management.OperatingSystemMXBean;
import coop.tidewater.replica.Replica;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** Tells the replica how busy its processor is: the machine, this process's own cores, or the replica's one thread. */
final class Strain {
    private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();

    private static final double IDLE_CORES = 0.1;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final int cores = Runtime.getRuntime().availableProcessors();
    private long reportedNanos = System.nanoTime();
    private long reportedProcessNanos = system.getProcessCpuTime();
    private long idleNanos;

    /** The replica's thread had nothing to do for this long. */
    void idled(long nanos) {
        idleNanos += nanos;
    }

    void reportIfDue(Replica replica) {
        long elapsedNanos = System.nanoTime() - reportedNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            long processNanos = system.getProcessCpuTime();
            double threadShare = 1 - (double) idleNanos / elapsedNanos;
            double processShare = (double) (processNanos - reportedProcessNanos) / elapsedNanos / cores;
            // That reads several files, and would be much of an idle node's work.
            double machineShare = processShare * cores < IDLE_CORES ? 0 : system.getCpuLoad();
            replica.wasBusy(
                    Math.max(Math.max(threadShare, processShare), Double.isNaN(machineShare) ? 0 : machineShare),
                    Duration.ofNanos(elapsedNanos).toMillis());
            reportedNanos += elapsedNanos;
            reportedProcessNanos = processNanos;
            idleNanos = 0;
        }
    }
}
