import static java.util.stream.Collectors.joining;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    static final String STAGE = "mutants";

    private static final Path FOLDER = Sources.ROOT.resolve("lab/mutants");
    private static final Times.Time NEW_TRIAL = new Times.Time(30, 30);

    /** Why a mutant does not count as caught. */
    private static final class Miss extends RuntimeException {
        Miss(String why) {
            super(why);
        }
    }

    /** Test classes of one module, and a pattern for the names of their methods. */
    private record Tests(String name, List<TestClass> classes, String methods) {
        static Tests named(String name) {
            String[] parts = name.replace("*", "\\w*").split("#");
            String methods = parts.length > 1 ? parts[1] : "\\w+";
            Pattern method = Pattern.compile("void " + methods + "\\(");
            List<TestClass> classes = Sources.TESTS.stream()
                    .filter(file -> file.toString().matches(".*/" + parts[0] + "\\.java"))
                    .filter(file -> method.matcher(Sources.read(file)).find())
                    .map(TestClass::new)
                    .toList();
            if (classes.isEmpty()) {
                throw new Miss("STALE: there is no test " + name);
            }
            return new Tests(name, classes, methods);
        }

        Path module() {
            return classes.getFirst().module();
        }

        Job.Kind kind() {
            return classes.getFirst().kind();
        }

        /** Runs the tests up to the first failure, with the classes in {@code folder} ahead of the real ones. */
        TestRun run(Path folder, String job) throws IOException, InterruptedException {
            List<String> options = List.of("--fail-fast", "--fail-if-no-tests", "--include-methodname=.*#" + methods);
            boolean isQuick = classes.stream().allMatch(TestClass::suitsQuickCompiler);
            return TestRun.of(classes, folder, Run.logOf(STAGE, job), isQuick, List.of(), options);
        }

        Job.Outcome control(Path folder) throws IOException, InterruptedException {
            TestRun tests = run(folder, name);
            Run run = tests.run();
            String details = run.passed() ? "" : "THE TEST FAILS WITHOUT A MUTANT" + tests.excerpt();
            return new Job.Outcome(Job.Counts.ofOne(run.passed()), run.processorSeconds(), details);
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

        Job.Outcome tryOut(Path folder, String name) throws IOException, InterruptedException {
            compileInto(folder);
            TestRun trial = tests.run(folder, name);
            Run run = trial.run();
            Times.add(STAGE + "/" + name, new Times.Time(run.seconds(), run.processorSeconds()));
            // Only a test that fails counts: not a crash, a hang or a mutant that does not link.
            boolean isCaught =
                    !trial.failedTests().isEmpty() && !run.log().matches("(?s).*java.lang.NoSuch(Method|Field)Error.*");
            String details = isCaught ? "caught by " + trial.failedTests() : "NOT CAUGHT" + trial.excerpt();
            return new Job.Outcome(Job.Counts.ofOne(isCaught), run.processorSeconds(), details);
        }
    }

    private interface Work {
        Job.Outcome doIn(Path folder) throws IOException, InterruptedException;
    }

    private Mutants() {}

    public static void main(String[] arguments) throws Exception {
        List<String> names = new ArrayList<>(List.of(arguments));
        boolean onlyChecks = names.remove("--check");
        names.replaceAll(name -> nameOf(Path.of(name)));
        if (names.isEmpty()) {
            names.addAll(names());
        }
        System.exit((onlyChecks ? canPlant(names) : Scheduler.run(jobsFor(names))) ? 0 : 1);
    }

    static List<String> names() {
        return Sources.list(FOLDER).stream()
                .filter(file -> !file.endsWith("run"))
                .map(Mutants::nameOf)
                .toList();
    }

    /**
     * Each test also runs as a control: in the same way, but without its mutant. That its class passes among others, or with
     * another compiler, does not show that the mutant is what fails it here.
     */
    static List<Job> jobsFor(List<String> names) {
        var jobs = new ArrayList<Job>();
        var controlled = new HashSet<Tests>();
        for (String name : names) {
            Times.Time time = Times.of(STAGE + "/" + name).orElse(NEW_TRIAL);
            try {
                Mutant mutant = Mutant.parse(FOLDER.resolve(name + ".mutant"));
                Tests tests = mutant.tests();
                jobs.add(job(name, tests.kind(), time, folder -> mutant.tryOut(folder, name)));
                if (controlled.add(tests)) {
                    jobs.add(job(tests.name(), tests.kind(), time, tests::control));
                }
            } catch (Miss | UncheckedIOException miss) {
                // The longest starts first, so this is reported early.
                var first = new Times.Time(Double.MAX_VALUE, 0);
                jobs.add(job(name, Job.Kind.COMPUTING, first, _ -> Job.Outcome.failure(miss.getMessage())));
            }
        }
        return jobs;
    }

    private static Job job(String name, Job.Kind kind, Times.Time time, Work work) {
        return new Job(STAGE, name, kind, TestRun.costOf(kind, time), List.of(Stages.COMPILE), () -> {
            Path folder = Files.createTempDirectory("mutant");
            try {
                return work.doIn(folder);
            } finally {
                Sources.delete(folder);
            }
        });
    }

    private static boolean canPlant(List<String> names) {
        boolean canPlantAll = true;
        for (String name : names) {
            try {
                Mutant.parse(FOLDER.resolve(name + ".mutant"));
            } catch (Miss | UncheckedIOException miss) {
                System.out.println(name + ": " + miss.getMessage());
                canPlantAll = false;
            }
        }
        return canPlantAll;
    }

    private static String nameOf(Path file) {
        return file.getFileName().toString().replaceFirst("\\.mutant$", "");
    }
}
