import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** A class of tests, and how it is to be run. */
record TestClass(Path file) {
    static final List<TestClass> ALL = Sources.TESTS.stream()
            .filter(file -> file.getFileName().toString().matches("(Test.*|.*Tests?)\\.java"))
            .map(TestClass::new)
            .toList();

    /** Their tests run real nodes or sockets against the clock. All others only compute. */
    private static final Pattern REAL_TIME = Pattern.compile("coop\\.tidewater\\.(node|cli|lab\\.(?!sim\\.)\\w+)\\..*");

    private static final Pattern FULL_COMPILER = Pattern.compile(String.join(
            "|",
            Sources.read(Sources.ROOT.resolve("lab/runners/full-compiler.txt"))
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList()));

    /** Such a class measures or changes its whole process. */
    private static final Pattern WHOLE_PROCESS =
            Pattern.compile("MXBean|getAllStackTraces|System\\.(gc|set)|ProcessHandle\\.current|addHandler|FuzzTarget");

    private static final Pattern TEST_METHOD = Pattern.compile("(?s)@\\w*Test\\b.*?\\bvoid (\\w+)\\(");

    /** A new class counts as rather slow, so that it does not start last. */
    private static final Times.Time NEW_COMPUTING = new Times.Time(30, 30);

    private static final Times.Time NEW_REAL_TIME = new Times.Time(120, 120);

    private static final double BRIEF_COMPUTING_SECONDS = 10;
    private static final double BRIEF_REAL_TIME_SECONDS = 60;

    Path module() {
        return Sources.moduleOf(file);
    }

    String simpleName() {
        return file.getFileName().toString().replace(".java", "");
    }

    /** Its name in the times and the logs, which stays when it moves to another package. */
    String name() {
        return module().getFileName() + "/" + simpleName();
    }

    String qualifiedName() {
        Path path = module().resolve("src/test/java").relativize(file);
        return path.toString().replace(".java", "").replace('/', '.');
    }

    Job.Kind kind() {
        if (Sources.read(file).contains("\n@Isolated")) {
            return Job.Kind.ISOLATED;
        }
        return REAL_TIME.matcher(qualifiedName()).matches() ? Job.Kind.REAL_TIME : Job.Kind.COMPUTING;
    }

    boolean computes() {
        return kind() == Job.Kind.COMPUTING;
    }

    /** Whether a JVM that runs it would spend more on the optimizing compiler than it gains. */
    boolean suitsQuickCompiler() {
        return !FULL_COMPILER.matcher(qualifiedName()).find()
                && !concernsWholeProcess()
                && time().processorSeconds() < (computes() ? BRIEF_COMPUTING_SECONDS : BRIEF_REAL_TIME_SECONDS);
    }

    boolean mayShareJvm() {
        return computes() ? !concernsWholeProcess() : kind() == Job.Kind.REAL_TIME && suitsQuickCompiler();
    }

    private boolean concernsWholeProcess() {
        return WHOLE_PROCESS.matcher(Sources.read(file)).find();
    }

    Times.Time time() {
        return computes()
                ? Times.of(name()).orElse(NEW_COMPUTING).unhindered()
                : Times.of(name()).orElse(NEW_REAL_TIME);
    }

    /** The names of the tests that can run apart from each other. It may miss some. */
    List<String> independentMethods() {
        String source = Sources.read(file);
        return source.contains("@TestMethodOrder")
                ? List.of()
                : TEST_METHOD
                        .matcher(source)
                        .results()
                        .map(found -> found.group(1))
                        .distinct()
                        .toList();
    }
}
