import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** What came of running a command. Its processor time includes that of the processes that it waited for. */
record Run(boolean passed, String log, double seconds, double processorSeconds) {
    static final Path LOGS = Sources.ROOT.resolve("target/ci");

    /** The first tier alone compiles at a fraction of the cost, which is most of what a short-lived JVM spends. */
    static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

    private static final String TIMED = "\"$@\"; code=$?; LC_ALL=C; times >\"$0\"; exit $code";
    private static final Pattern TIME = Pattern.compile("(\\d+)m([\\d.]+)s");

    static Run of(ProcessBuilder builder, Job.Kind kind, Path log, Duration limit)
            throws IOException, InterruptedException {
        Files.createDirectories(log.getParent());
        Path times = Files.createTempFile("times", "");
        var command = new ArrayList<>(Machine.launcherFor(kind));
        command.addAll(List.of("bash", "-c", TIMED, times.toString()));
        command.addAll(builder.command());
        long startNanos = System.nanoTime();
        Process process = builder.command(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        boolean isInTime = process.waitFor(limit);
        if (!isInTime) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
        }
        boolean passed = process.waitFor() == 0 && isInTime;
        double processorSeconds = TIME.matcher(Sources.read(times))
                .results()
                .mapToDouble(time -> 60 * Double.parseDouble(time.group(1)) + Double.parseDouble(time.group(2)))
                .sum();
        Files.delete(times);
        String note = isInTime ? "" : "\nIt was ended after " + limit.toMinutes() + " minutes.";
        return new Run(passed, Sources.read(log) + note, (System.nanoTime() - startNanos) / 1e9, processorSeconds);
    }

    static Path logOf(String stage, String name) {
        return LOGS.resolve(stage).resolve(name.replaceAll("[^\\w-]+", "-") + ".log");
    }

    String lastLines(int count) {
        List<String> lines = log.lines().toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - count), lines.size()));
    }

    /** The simulator names a failure where it happens, which may be far from the end. */
    String failures() {
        return log.lines()
                .filter(line -> line.contains("FAILED") || line.contains("replay: "))
                .map(line -> line + "\n")
                .collect(joining());
    }

    /** The lines that say what could not be checked here. */
    String omissions() {
        return log.lines()
                .filter(line -> line.startsWith("SKIPPED") || line.startsWith("NOT RUN"))
                .collect(joining("\n"));
    }
}
