import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** What came of running test classes of one module in a process of their own. */
record TestRun(boolean passed, String log) {
    private static final int MAX_MINUTES = 30;
    private static final long HEAP_BYTES = 2L << 30;
    private static final Pattern FAILED_TEST =
            Pattern.compile("MethodSource \\[className = '[\\w.]*?(\\w+)', methodName = '(\\w+)'");

    private static final Pattern FOREIGN_FRAME = Pattern.compile("^\\s+(java\\.base/|org\\.|io\\.|MethodSource)");
    private static final int LINES_OF_CAUSES = 40;

    /** Their tests run real nodes or sockets against the clock. All others only compute, and can wait for a core. */
    private static final Pattern REAL_TIME = Pattern.compile("coop\\.tidewater\\.(node|cli|lab\\.(?!sim\\.)\\w+)\\..*");

    /** @param folder takes the temporary files and the log. Any classes in it go ahead of the real ones. */
    static TestRun of(List<Path> files, Path folder, List<String> javaOptions, List<String> options)
            throws IOException, InterruptedException {
        Path module = Sources.moduleOf(files.getFirst());
        List<String> command = new ArrayList<>(isRealTime(files.getFirst()) ? List.of() : List.of("nice"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaOptions);
        command.addAll(List.of(
                "-Xmx" + HEAP_BYTES,
                "-enableassertions",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + folder,
                "--class-path=" + folder + File.pathSeparator + classPathOf(module),
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--details=summary",
                "--disable-banner",
                "--disable-ansi-colors"));
        command.addAll(options);
        files.forEach(file -> command.add("--select-class=" + classOf(file)));
        Path log = folder.resolve("log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(module.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        Process process = builder.start();
        if (!process.waitFor(MAX_MINUTES, TimeUnit.MINUTES)) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        return new TestRun(process.waitFor() == 0, Sources.read(log));
    }

    static boolean isRealTime(Path test) {
        return REAL_TIME.matcher(classOf(test)).matches();
    }

    static String classOf(Path test) {
        Path path = Sources.moduleOf(test).resolve("src/test/java").relativize(test);
        return path.toString().replace(".java", "").replace('/', '.');
    }

    static String classPathOf(Path module) {
        Path target = module.resolve("target");
        return String.join(
                File.pathSeparator,
                target.resolve("test-classes").toString(),
                target.resolve("classes").toString(),
                Sources.read(target.resolve("test.classpath")));
    }

    /** How many runs fit on this machine if each wants so many cores, and all together a quarter of its memory. */
    static int atOnce(int coresEach) {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long fitInMemory = system.getTotalMemorySize() / 4 / HEAP_BYTES;
        return (int) Math.max(1, Math.min(fitInMemory, system.getAvailableProcessors() / coresEach));
    }

    /** @param how successful, failed, skipped or aborted */
    int count(String how) {
        var line = Pattern.compile("(\\d+) tests " + how + " ").matcher(log);
        return line.find() ? Integer.parseInt(line.group(1)) : 0;
    }

    String failedTests() {
        return FAILED_TEST
                .matcher(log)
                .results()
                .map(found -> found.group(1) + "#" + found.group(2))
                .distinct()
                .collect(joining(", "));
    }

    /** Each failed test, with what it threw and where in our code. The nodes' own logs can be far longer. */
    String causes() {
        return log.lines()
                .dropWhile(line -> !line.startsWith("Failures ("))
                .takeWhile(line -> !line.startsWith("Test run finished"))
                .filter(FOREIGN_FRAME.asPredicate().negate())
                .limit(LINES_OF_CAUSES)
                .map(line -> "    " + line + "\n")
                .collect(joining());
    }

    String excerpt() {
        return log.lines().limit(30).collect(joining("\n    ", "\n    ", ""));
    }
}
