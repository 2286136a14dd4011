package coop.tidewater.lab.bench;

import coop.tidewater.node.runtime.Priority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;

/**
 * Holds a process to so many cores as a host's quota does: once it has used a period's allowance it is stopped until the next, and what
 * it has overdrawn counts against that. It needs no privilege, as a control group would.
 */
final class ProcessorQuota implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** Linux counts a process's time in steps of this. */
    private static final Duration LOOK = Duration.ofMillis(10);

    private final ProcessHandle process;
    private final long allowanceNanos;
    private final Thread thread;

    /** Its kill is built in, so a signal costs no new process. */
    private final Process shell;

    ProcessorQuota(ProcessHandle process, double cores) throws IOException {
        this.process = process;
        allowanceNanos = Math.round(cores * PERIOD.toNanos());
        long usedBeforeNanos = usedNanos();
        // It begins stopped, since on a busy machine the thread may take several periods to get going.
        String signalling = "kill -STOP $0; while read signal; do kill -$signal $0; done; kill -CONT $0";
        shell = new ProcessBuilder("sh", "-c", signalling, String.valueOf(process.pid()))
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        thread = Thread.ofPlatform().name("throttle").daemon().start(() -> hold(usedBeforeNanos));
    }

    private void hold(long usedBeforeNanos) {
        Priority.GRAPH.adopt();
        try (Writer signals = shell.outputWriter()) {
            long limitNanos = usedBeforeNanos;
            boolean isStopped = true;
            for (long endNanos = System.nanoTime(); process.isAlive(); Thread.sleep(LOOK)) {
                long usedNanos = usedNanos();
                if (System.nanoTime() >= endNanos) {
                    endNanos += PERIOD.toNanos();
                    limitNanos = Math.min(limitNanos, usedNanos) + allowanceNanos;
                }
                boolean isSpent = usedNanos >= limitNanos;
                if (isSpent != isStopped) {
                    isStopped = isSpent;
                    signals.append(isSpent ? "STOP\n" : "CONT\n").flush();
                }
            }
        } catch (InterruptedException closed) {
            // The shell lets the process go on.
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private long usedNanos() {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }

    /** The process runs freely by the time that this returns. */
    @Override
    public void close() {
        thread.interrupt();
        shell.onExit().join();
    }
}
