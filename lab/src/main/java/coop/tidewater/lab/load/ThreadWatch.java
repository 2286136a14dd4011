package coop.tidewater.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Counts the seconds in which a thread that requests or answers pass through was running, or waiting for a core, nearly all the
 * time. Answers that queue for such a thread lengthen the waits, though nothing is sent late. Only Linux tells.
 */
final class ThreadWatch implements AutoCloseable {
    private static final Path THREADS = Path.of("/proc/self/task");

    /** With played nodes, their threads are the runner's too. Signers work ahead, so they count only once they are late. */
    private static final Pattern WATCHED = Pattern.compile("(lane|client|device|played|api-io|links).*");

    private static final double FULL_SHARE = 0.9;

    private record Times(String name, long runningNanos, long queuingNanos) {}

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private Map<Path, Times> last = Map.of();
    private long lastNanos;
    private long busySeconds;
    private double mostCores;
    private double mostShare;
    private String busiest = "";

    ThreadWatch(RunClock clock) {
        long untilStartMillis = (long) Math.max(0, -clock.seconds() * 1e3);
        var _ = timer.scheduleWithFixedDelay(this::sample, untilStartMillis, 1_000, TimeUnit.MILLISECONDS);
    }

    synchronized long busySeconds() {
        return busySeconds;
    }

    synchronized String describe() {
        return busiest.isEmpty()
                ? "the runner's threads were not measured"
                : "in its worst second the runner used %.1f cores, and its thread %s rested for %.0f%% of one"
                        .formatted(mostCores, busiest, 100 * Math.max(0, 1 - mostShare));
    }

    private synchronized void sample() {
        Map<Path, Times> present = readAll();
        long nowNanos = System.nanoTime();
        double nanos = nowNanos - lastNanos;
        double cores = 0;
        boolean isAnyFull = false;
        for (Map.Entry<Path, Times> thread : present.entrySet()) {
            Times now = thread.getValue();
            Times before = last.getOrDefault(thread.getKey(), now);
            double running = (now.runningNanos() - before.runningNanos()) / nanos;
            double share = running + (now.queuingNanos() - before.queuingNanos()) / nanos;
            cores += running;
            if (WATCHED.matcher(now.name()).matches()) {
                isAnyFull |= share > FULL_SHARE;
                busiest = share > mostShare ? now.name() : busiest;
                mostShare = Math.max(mostShare, share);
            }
        }
        busySeconds += isAnyFull ? 1 : 0;
        mostCores = Math.max(mostCores, cores);
        last = present;
        lastNanos = nowNanos;
    }

    private static Map<Path, Times> readAll() {
        Map<Path, Times> all = new HashMap<>();
        try (Stream<Path> threads = Files.list(THREADS)) {
            threads.forEach(thread -> read(thread).ifPresent(times -> all.put(thread, times)));
        } catch (IOException notLinux) {
            return Map.of();
        }
        return all;
    }

    private static Optional<Times> read(Path thread) {
        try {
            String[] nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1);
            return Optional.of(new Times(
                    Files.readString(thread.resolve("comm")).strip(),
                    Long.parseLong(nanos[0]),
                    Long.parseLong(nanos[1])));
        } catch (IOException hasEnded) {
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
