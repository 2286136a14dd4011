import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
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
            List<Path> files = Sources.TESTS.stream()
                    .filter(file -> file.toString().matches(".*/" + parts[0] + "\\.java"))
                    .filter(file -> method.matcher(Sources.read(file)).find())
                    .toList();
            if (files.isEmpty()) {
                throw new Miss("STALE: there is no test " + name);
            }
            return new Tests(files, methods);
        }

        Path module() {
            return Sources.moduleOf(files.getFirst());
        }

        /** Runs the tests up to the first failure, with the classes in {@code folder} ahead of the real ones. */
        TestRun run(Path folder) throws IOException, InterruptedException {
            List<String> options = List.of("--fail-fast", "--fail-if-no-tests", "--include-methodname=.*#" + methods);
            return TestRun.of(files, folder, List.of("-XX:+UseSerialGC"), options);
        }
    }

    private record Mutant(Tests tests, Map<Path, String> editedSources) {
        static Mutant parse(Path file) {
            String[] sections = Sources.read(file).split("(?m)^In: ");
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
            for (Path file : Sources.PRODUCT) {
                // Frozen classes have the names of live ones, so a mutant names one by its path.
                if (file.endsWith(name + ".java")
                        && (name.startsWith("migrate/") || !file.toString().matches(".*/migrate/v\\d/.*"))) {
                    String source = edited.getOrDefault(file, Sources.read(file));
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
            List<String> arguments = new ArrayList<>(List.of(
                    "-proc:none", "-d", folder.toString(), "--class-path", TestRun.classPathOf(tests.module())));
            for (Path file : editedSources.keySet()) {
                Path copy = folder.resolve(file.getFileName());
                arguments.add(Files.writeString(copy, editedSources.get(file)).toString());
                // The compiler copies a constant into the classes that use it.
                Pattern constant =
                        Pattern.compile("\\b" + file.getFileName().toString().replace(".java", "\\.[A-Z_]{2}"));
                Sources.PRODUCT.stream()
                        .filter(other -> Sources.moduleOf(other).equals(Sources.moduleOf(file))
                                && !editedSources.containsKey(other))
                        .filter(other -> constant.matcher(Sources.read(other)).find())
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
            TestRun run = tests.run(folder);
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
        all.load(
                names.isEmpty()
                        ? Sources.list(Sources.ROOT.resolve("lab/mutants"))
                        : names.stream().map(Path::of).toList());
        if (!onlyChecks) {
            all.tryOut();
        }
        System.exit(all.allIsWell ? 0 : 1);
    }

    private void load(List<Path> files) {
        for (Path file : files) {
            String name = file.getFileName().toString().replaceFirst("\\.mutant$", "");
            try {
                if (!name.equals("run")) {
                    mutants.put(name, Mutant.parse(Sources.ROOT.resolve("lab/mutants", name + ".mutant")));
                }
            } catch (Miss | UncheckedIOException miss) {
                report(name, miss);
            }
        }
    }

    private void tryOut() throws IOException, InterruptedException {
        Path scratch = Files.createTempDirectory("mutants");
        try (ExecutorService pool = Executors.newFixedThreadPool(TestRun.atOnce(1))) {
            Map<Tests, Future<TestRun>> controls = new LinkedHashMap<>();
            Map<String, Future<String>> trials = new LinkedHashMap<>();
            mutants.forEach((name, mutant) -> {
                controls.computeIfAbsent(
                        mutant.tests(),
                        tests -> pool.submit(() -> tests.run(Files.createTempDirectory(scratch, "control"))));
                trials.put(name, pool.submit(() -> mutant.tryOut(Files.createTempDirectory(scratch, name))));
            });
            for (String name : trials.keySet()) {
                try {
                    TestRun control = controls.get(mutants.get(name).tests()).get();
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
            Sources.delete(scratch);
        }
    }

    private void report(String name, Throwable miss) {
        System.out.println(name + ": " + miss.getMessage());
        allIsWell = false;
    }
}
