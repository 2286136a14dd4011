import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Plants bugs, and runs the tests that must catch them. A file NAME.mutant reads:
 *
 * <pre>
 * One sentence that says what the bug is.
 * Test: LiarsTest#slander*
 *
 * In: Shares
 * - the text to find
 * + what takes its place
 * </pre>
 *
 * The test is a class, or a class and a method; * stands for any letters. "In" names a source file, in whatever module
 * or package. The text must be in it exactly once, white space aside, so moving or reformatting the code does no harm.
 * A mutant may have several edits, and an edit several lines.
 */
final class Mutants {
    private static final Path ROOT = Path.of(System.getProperty("root"));
    private static final int TEST_MINUTES = 10;
    private static final long TEST_HEAP_BYTES = 2L << 30;
    private static final Pattern FAILED_TEST =
            Pattern.compile("MethodSource \\[className = '[\\w.]*?(\\w+)', methodName = '(\\w+)'");

    private static final List<Path> SOURCES = javaFilesUnder("src/main/java");
    private static final List<Path> TESTS = javaFilesUnder("src/test/java");

    /** Why a mutant does not count as caught. */
    private static final class Miss extends RuntimeException {
        Miss(String why) {
            super(why);
        }
    }

    /** Test classes of one module, and a pattern for the names of their methods. */
    private record Tests(List<Path> files, String methods) {
        static Tests named(String name) {
            String[] parts = name.replace("*", "\\w*").split("#");
            String methods = parts.length > 1 ? parts[1] : "\\w+";
            Pattern method = Pattern.compile("void " + methods + "\\(");
            List<Path> files = TESTS.stream()
                    .filter(file -> file.toString().matches(".*/" + parts[0] + "\\.java"))
                    .filter(file -> method.matcher(read(file)).find())
                    .toList();
            if (files.isEmpty()) {
                throw new Miss("STALE: there is no test " + name);
            }
            return new Tests(files, methods);
        }

        Path module() {
            return moduleOf(files.getFirst());
        }

        /** Runs the tests up to the first failure, with the classes in {@code folder} ahead of the real ones. */
        Run run(Path folder) throws IOException, InterruptedException {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx" + TEST_HEAP_BYTES,
                    "-XX:+UseSerialGC",
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-Djava.io.tmpdir=" + folder,
                    "--class-path=" + folder + File.pathSeparator + classPathOf(module()),
                    "org.junit.platform.console.ConsoleLauncher",
                    "execute",
                    "--fail-fast",
                    "--fail-if-no-tests",
                    "--details=summary",
                    "--disable-ansi-colors",
                    "--include-methodname=.*#" + methods));
            for (Path file : files) {
                String path = module().resolve("src/test/java").relativize(file).toString();
                command.add("--select-class=" + path.replace(".java", "").replace('/', '.'));
            }
            Path log = folder.resolve("log");
            Process process = new ProcessBuilder(command)
                    .directory(module().toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            if (!process.waitFor(TEST_MINUTES, TimeUnit.MINUTES)) {
                process.descendants().forEach(ProcessHandle::destroyForcibly);
                process.destroyForcibly();
            }
            return new Run(process.waitFor() == 0, read(log));
        }
    }

    private record Run(boolean passed, String log) {
        String failedTests() {
            return FAILED_TEST
                    .matcher(log)
                    .results()
                    .map(found -> found.group(1) + "#" + found.group(2))
                    .distinct()
                    .collect(joining(", "));
        }

        String excerpt() {
            return log.lines().limit(30).collect(joining("\n    ", "\n    ", ""));
        }
    }

    private record Mutant(Tests tests, Map<Path, String> editedSources) {
        static Mutant parse(Path file) {
            String[] sections = read(file).split("(?m)^In: ");
            Map<Path, String> edited = new LinkedHashMap<>();
            for (int i = 1; i < sections.length; i++) {
                String name = sections[i].lines().findFirst().orElseThrow().strip();
                edit(edited, name, linesAfter("-", sections[i]), linesAfter("+", sections[i]));
            }
            return new Mutant(Tests.named(linesAfter("Test:", sections[0])), edited);
        }

        private static void edit(Map<Path, String> edited, String name, String text, String replacement) {
            Pattern pattern = Pattern.compile(text.replaceAll("\\s", "")
                    .codePoints()
                    .mapToObj(letter -> Pattern.quote(Character.toString(letter)))
                    .collect(joining("\\s*")));
            long count = 0;
            for (Path file : SOURCES) {
                if (file.endsWith(name + ".java")) {
                    String source = edited.getOrDefault(file, read(file));
                    for (MatchResult at : pattern.matcher(source).results().toList()) {
                        edited.put(file, source.substring(0, at.start()) + replacement + source.substring(at.end()));
                        count++;
                    }
                }
            }
            if (count != 1) {
                throw new Miss("STALE: " + name + " holds this " + count + " times: " + text);
            }
        }

        private static String linesAfter(String prefix, String text) {
            return text.lines()
                    .filter(line -> line.startsWith(prefix))
                    .map(line -> line.substring(prefix.length()).strip())
                    .collect(joining("\n"));
        }

        void compileInto(Path folder) throws IOException {
            List<String> arguments = new ArrayList<>(
                    List.of("-proc:none", "-d", folder.toString(), "--class-path", classPathOf(tests.module())));
            for (Path file : editedSources.keySet()) {
                Path copy = folder.resolve(file.getFileName());
                arguments.add(Files.writeString(copy, editedSources.get(file)).toString());
                // The compiler copies a constant into the classes that use it.
                Pattern constant = Pattern.compile("\\b" + file.getFileName().toString().replace(".java", "\\.[A-Z_]{2}"));
                SOURCES.stream()
                        .filter(other -> moduleOf(other).equals(moduleOf(file)) && !editedSources.containsKey(other))
                        .filter(other -> constant.matcher(read(other)).find())
                        .forEach(other -> arguments.add(other.toString()));
            }
            ByteArrayOutputStream errors = new ByteArrayOutputStream();
            if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new)) != 0) {
                throw new Miss("DOES NOT COMPILE\n" + errors);
            }
        }

        String tryOut(Path folder) throws IOException, InterruptedException {
            long start = System.nanoTime();
            compileInto(folder);
            Run run = tests.run(folder);
            // Only a test that fails counts: not a crash, a hang or a mutant that does not link.
            if (run.failedTests().isEmpty() || run.log().matches("(?s).*java.lang.NoSuch(Method|Field)Error.*")) {
                throw new Miss("NOT CAUGHT" + run.excerpt());
            }
            return "caught by " + run.failedTests() + " in " + (System.nanoTime() - start) / 1_000_000_000 + " s";
        }
    }

    private final Map<String, Mutant> mutants = new LinkedHashMap<>();
    private boolean allIsWell = true;

    public static void main(String[] arguments) throws Exception {
        List<String> names = new ArrayList<>(List.of(arguments));
        boolean onlyChecks = names.remove("--check");
        Mutants all = new Mutants();
        all.load(names.isEmpty() ? list(ROOT.resolve("lab/mutants")) : names.stream().map(Path::of).toList());
        if (!onlyChecks) {
            all.tryOut();
        }
        System.exit(all.allIsWell ? 0 : 1);
    }

    private void load(List<Path> files) {
        for (Path file : files) {
            String name = file.getFileName().toString().replaceFirst("\\.mutant$", "");
            try {
                if (!name.equals("run") && !name.equals("Mutants.java")) {
                    mutants.put(name, Mutant.parse(ROOT.resolve("lab/mutants", name + ".mutant")));
                }
            } catch (Miss | UncheckedIOException miss) {
                report(name, miss);
            }
        }
    }

    private void tryOut() throws IOException, InterruptedException {
        Path scratch = Files.createTempDirectory("mutants");
        try (ExecutorService pool = Executors.newFixedThreadPool(testsAtOnce())) {
            Map<Tests, Future<Run>> controls = new LinkedHashMap<>();
            Map<String, Future<String>> trials = new LinkedHashMap<>();
            mutants.forEach((name, mutant) -> {
                controls.computeIfAbsent(
                        mutant.tests(),
                        tests -> pool.submit(() -> tests.run(Files.createTempDirectory(scratch, "control"))));
                trials.put(name, pool.submit(() -> mutant.tryOut(Files.createTempDirectory(scratch, name))));
            });
            for (String name : trials.keySet()) {
                try {
                    Run control = controls.get(mutants.get(name).tests()).get();
                    if (control.passed()) {
                        System.out.println(name + ": " + trials.get(name).get());
                    } else {
                        report(name, new Miss("ITS TEST FAILS WITHOUT IT" + control.excerpt()));
                    }
                } catch (ExecutionException failure) {
                    report(name, failure.getCause());
                }
            }
        } finally {
            try (Stream<Path> files = Files.walk(scratch)) {
                files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
            }
        }
    }

    private void report(String name, Throwable miss) {
        System.out.println(name + ": " + miss.getMessage());
        allIsWell = false;
    }

    private static int testsAtOnce() {
        var system = (com.sun.management.OperatingSystemMXBean)
                java.lang.management.ManagementFactory.getOperatingSystemMXBean();
        return Math.clamp(system.getTotalMemorySize() / TEST_HEAP_BYTES, 1, system.getAvailableProcessors());
    }

    private static String classPathOf(Path module) {
        Path target = module.resolve("target");
        return String.join(
                File.pathSeparator,
                target.resolve("test-classes").toString(),
                target.resolve("classes").toString(),
                read(target.resolve("test.classpath")));
    }

    private static Path moduleOf(Path source) {
        return ROOT.resolve(ROOT.relativize(source).getName(0));
    }

    private static List<Path> javaFilesUnder(String folder) {
        return list(ROOT).stream()
                .map(module -> module.resolve(folder))
                .flatMap(Mutants::filesUnder)
                .filter(file -> file.toString().endsWith(".java"))
                .toList();
    }

    private static Stream<Path> filesUnder(Path path) {
        return Files.isDirectory(path) ? list(path).stream().flatMap(Mutants::filesUnder) : Stream.of(path);
    }

    private static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
