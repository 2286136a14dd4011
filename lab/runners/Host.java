import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How many of a virtual machine's cores its host really gives it. Journal v5-ci-on-a-throttled-host has the reasons. */
final class Host {
    private static final Path TICKS = Path.of("/proc/stat");
    private static final Duration PERIOD = Duration.ofSeconds(20);

    /** A host that slows every core alike gives no more to fewer jobs, so the run would only take longer. */
    private static final double LEAST_CORES = Machine.CORES / 2.0;

    private static volatile double cores = Machine.CORES;

    /** @param used by any process, and not by the host's other guests */
    private record Ticks(long used, long stolen) {
        static Ticks now() {
            long[] all = Stream.of(Sources.read(TICKS).split("\\s+"))
                    .skip(1)
                    .limit(8)
                    .mapToLong(Long::parseLong)
                    .toArray();
            return new Ticks(all[0] + all[1] + all[2] + all[5] + all[6], all[7]);
        }

        double shareGivenSince(Ticks before) {
            return (used - before.used + 1.0) / (used - before.used + stolen - before.stolen + 1.0);
        }
    }

    private Host() {}

    static double cores() {
        return cores;
    }

    /** A host withholds only what is wanted, so all cores are wanted for a moment before the first job starts. */
    static void watch() throws InterruptedException {
        if (!Files.exists(TICKS)) {
            return;
        }
        Ticks start = Ticks.now();
        long endNanos = System.nanoTime() + Duration.ofMillis(500).toNanos();
        List<Thread> spinners = IntStream.range(0, Machine.CORES)
                .mapToObj(_ -> Thread.ofPlatform().start(() -> {
                    while (System.nanoTime() < endNanos) {
                        // Without a hint that it spins, which would let the host take the core.
                    }
                }))
                .toList();
        for (Thread spinner : spinners) {
            spinner.join();
        }
        Thread.ofPlatform().daemon().start(() -> follow(start));
    }

    /** It falls at once and rises slowly, since a job that has started cannot be taken back. */
    private static void follow(Ticks start) {
        try {
            for (Ticks before = start; ; Thread.sleep(PERIOD)) {
                Ticks now = Ticks.now();
                double share = Math.min(1, now.shareGivenSince(before) / 0.95);
                cores = Math.max(LEAST_CORES, Math.min(Machine.CORES * share * share, cores + Machine.CORES / 50.0));
                before = now;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
