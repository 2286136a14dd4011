import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** What came of running test classes of one module in a process of their own. */
record TestRun(Run run, Map<String, Double> secondsByClass) {
    private static final Duration LIMIT = Duration.ofMinutes(30);
    private static final Pattern FAILED_TEST =
            Pattern.compile("MethodSource \\[className = '[\\w.]*?(\\w+)', methodName = '(\\w+)'");

    private static final Pattern REPORTED_TIME = Pattern.compile(" classname=\"([\\w.]+)[^\"]*\" time=\"([\\d.,]+)\"");
    private static final Pattern FOREIGN_FRAME = Pattern.compile("^\\s+(java\\.base/|org\\.|io\\.|MethodSource)");
    private static final int LINES_OF_CAUSES = 40;

    /**
     * @param folder takes the temporary files. Any classes in it go ahead of the real ones.
     * @param isQuick whether the JVM, and those that it starts, do without the optimizing compiler
     */
    static TestRun of(
            List<TestClass> classes,
            Path folder,
            Path log,
            boolean isQuick,
            List<String> javaOptions,
            List<String> options)
            throws IOException, InterruptedException {
        TestClass first = classes.getFirst();
        Path reports = Files.createTempDirectory(folder, "reports");
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaOptions);
        command.addAll(List.of(
                first.computes() ? "-XX:+UseSerialGC" : "-XX:+UseG1GC",
                "-Xmx2g",
                "-enableassertions",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + folder,
                "--class-path=" + folder + File.pathSeparator + classPathOf(first.module()),
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--details=summary",
                "--disable-banner",
                "--disable-ansi-colors",
                "--reports-dir=" + reports));
        command.addAll(options);
        classes.forEach(test -> command.add("--select-class=" + test.qualifiedName()));
        ProcessBuilder builder =
                new ProcessBuilder(command).directory(first.module().toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        if (isQuick) {
            builder.environment().put("JDK_JAVA_OPTIONS", Run.QUICK_COMPILER);
        }
        return new TestRun(Run.of(builder, first.kind(), log, LIMIT), secondsIn(reports));
    }

    static Job.Cost costOf(Job.Kind kind, Times.Time time) {
        return kind == Job.Kind.COMPUTING
                ? new Job.Cost(time.seconds(), Math.clamp(time.cores(), 1, 4), 1.2)
                : new Job.Cost(time.seconds(), Math.max(0.7, time.cores()), 1.5);
    }

    static String classPathOf(Path module) {
        Path target = module.resolve("target");
        return String.join(
                File.pathSeparator,
                target.resolve("test-classes").toString(),
                target.resolve("classes").toString(),
                Sources.read(target.resolve("test.classpath")));
    }

    private static Map<String, Double> secondsIn(Path reports) {
        return Sources.list(reports).stream()
                .flatMap(report -> REPORTED_TIME.matcher(Sources.read(report)).results())
                .collect(toMap(
                        found -> found.group(1),
                        found -> Double.parseDouble(found.group(2).replace(",", "")),
                        Double::sum));
    }

    /** A process that crashes counts as one failure. */
    Job.Counts counts() {
        return new Job.Counts(
                count("successful"),
                run.passed() ? 0 : Math.max(1, count("failed")),
                count("skipped") + count("aborted"));
    }

    private int count(String how) {
        var line = Pattern.compile("(\\d+) tests " + how + " ").matcher(run.log());
        return line.find() ? Integer.parseInt(line.group(1)) : 0;
    }

    String failedTests() {
        return FAILED_TEST
                .matcher(run.log())
                .results()
                .map(found -> found.group(1) + "#" + found.group(2))
                .distinct()
                .collect(joining(", "));
    }

    /** Each failed test, with what it threw and where in our code. The nodes' own logs can be far longer. */
    String causes() {
        return run.log()
                .lines()
                .dropWhile(line -> !line.startsWith("Failures ("))
                .takeWhile(line -> !line.startsWith("Test run finished"))
                .filter(FOREIGN_FRAME.asPredicate().negate())
                .limit(LINES_OF_CAUSES)
                .map(line -> line + "\n")
                .collect(joining());
    }

    String excerpt() {
        return run.log().lines().limit(30).collect(joining("\n", "\n", ""));
    }
}
