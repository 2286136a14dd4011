import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/**
 * Runs the compiled tests of all modules side by side, a process for each class and the slowest first. Maven would run one module
 * after another. The arguments are system properties for the tests, as in -Dvectors=FOLDER; -DexcludedGroups=none adds the long tests.
 */
final class AllTests {
    private static final int CORES_FOR_REAL_TIME = 3;
    private static final String EXCLUDED = "-DexcludedGroups=";
    private static final int LINES_OF_A_FAILURE = 200;

    /** Only the order of the tests depends on it. Each run leaves a fresh one in target/. */
    private static final List<String> SLOWEST_FIRST = Sources.read(Sources.ROOT.resolve("lab/runners/slowest.txt"))
            .lines()
            .toList();

    private static final Duration SLOW = Duration.ofSeconds(30);

    private record Timed(String name, Duration time, TestRun run) {}

    private AllTests() {}

    public static void main(String[] arguments) throws Exception {
        List<String> properties = List.of(arguments);
        List<Timed> results = new ArrayList<>();
        Map<Boolean, List<Path>> byIsolation = Sources.TESTS.stream()
                .filter(file -> file.getFileName().toString().matches("Test.*|.*Tests?\\.java"))
                .collect(Collectors.partitioningBy(file -> Sources.read(file).contains("\n@Isolated")));
        try (ExecutorService realTime = Executors.newFixedThreadPool(TestRun.atOnce(CORES_FOR_REAL_TIME));
                ExecutorService computing = Executors.newFixedThreadPool(TestRun.atOnce(1))) {
            List<Future<Timed>> runs = byIsolation.get(false).stream()
                    .sorted(Comparator.comparing(AllTests::rank))
                    .map(file -> (TestRun.isRealTime(file) ? realTime : computing).submit(() -> run(file, properties)))
                    .toList();
            for (Future<Timed> run : runs) {
                results.add(run.get());
            }
        }
        for (Path file : byIsolation.get(true)) {
            results.add(run(file, properties));
        }
        System.exit(report(results) ? 0 : 1);
    }

    private static int rank(Path file) {
        int index = SLOWEST_FIRST.indexOf(TestRun.classOf(file));
        return index < 0 ? SLOWEST_FIRST.size() : index;
    }

    private static Timed run(Path file, List<String> properties) throws IOException, InterruptedException {
        String excluded = properties.stream()
                .filter(property -> property.startsWith(EXCLUDED))
                .map(property -> property.substring(EXCLUDED.length()))
                .findFirst()
                .orElse("long");
        var javaOptions = new ArrayList<>(properties);
        javaOptions.add("-XX:+ExitOnOutOfMemoryError");
        javaOptions.add(TestRun.isRealTime(file) ? "-XX:+UseG1GC" : "-XX:+UseSerialGC");
        Path folder = Files.createTempDirectory("test");
        long startNanos = System.nanoTime();
        try {
            var run = TestRun.of(List.of(file), folder, javaOptions, List.of("--exclude-tag=" + excluded));
            var result = new Timed(TestRun.classOf(file), Duration.ofNanos(System.nanoTime() - startNanos), run);
            System.out.print(describe(result));
            return result;
        } finally {
            Sources.delete(folder);
        }
    }

    private static String describe(Timed result) {
        boolean passed = result.run().passed();
        List<String> log = result.run().log().lines().toList();
        var text = new StringBuilder("%-6s %4d s  %s%n"
                .formatted(passed ? "ok" : "FAILED", result.time().toSeconds(), result.name()));
        text.append(result.run().causes());
        log.stream()
                .skip(passed ? 0 : Math.max(0, log.size() - LINES_OF_A_FAILURE))
                .filter(line -> !passed || line.startsWith("SKIPPED"))
                .forEach(line -> text.append("    ").append(line).append('\n'));
        return text.toString();
    }

    private static boolean report(List<Timed> results) throws IOException {
        Files.write(
                Files.createDirectories(Sources.ROOT.resolve("target")).resolve("slowest.txt"),
                results.stream()
                        .filter(result -> result.time().compareTo(SLOW) > 0)
                        .sorted(Comparator.comparing(Timed::time).reversed())
                        .map(Timed::name)
                        .toList());
        List<Timed> failed =
                results.stream().filter(result -> !result.run().passed()).toList();
        failed.forEach(result -> System.out.printf(
                "FAILED %s %s%n%s",
                result.name(), result.run().failedTests(), result.run().causes()));
        List<TestRun> runs = results.stream().map(Timed::run).toList();
        int passed = runs.stream().mapToInt(run -> run.count("successful")).sum();
        System.out.printf(
                "%d passed, %d failed, %d skipped%n",
                passed,
                failed.stream()
                        .mapToInt(result -> Math.max(1, result.run().count("failed")))
                        .sum(),
                runs.stream()
                        .mapToInt(run -> run.count("skipped") + run.count("aborted"))
                        .sum());
        return failed.isEmpty() && passed > 0;
    }
}
