package coop.tidewater.lab.bench;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the seconds in which this machine's processor is full. */
final class ProcessorWatch implements AutoCloseable {
    /** Threads queue for a core well before all of the cores' time is used. */
    private static final double FULL_LOAD = 0.85;

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final AtomicLong fullSeconds = new AtomicLong();

    ProcessorWatch() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        var _ = system.getCpuLoad(); // Each reading is of the time since the one before.
        timer.scheduleAtFixedRate(
                () -> fullSeconds.addAndGet(system.getCpuLoad() > FULL_LOAD ? 1 : 0), 1, 1, TimeUnit.SECONDS);
    }

    long fullSeconds() {
        return fullSeconds.get();
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
