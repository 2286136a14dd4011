import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * {@code ./commons test [--all] [NAME...] [-Dproperty=value...]}. A name is that of a stage, a script's job or a test class.
 * Without names or --all it runs the static checks, the quick test classes and one real network.
 */
final class Checks {
    private static final String EXCLUDED = "-DexcludedGroups=";
    private static final String REAL_NETWORK = "cli/CommandsTest";

    /** The most that a quick class has taken, in time and in processor time. */
    private static final double QUICK_SECONDS = 15;

    private final List<String> properties = new ArrayList<>();
    private final List<String> names = new ArrayList<>();
    private boolean isAll;
    private String excludedTag;

    private Checks(String[] arguments) {
        for (String argument : arguments) {
            if (argument.equals("--all")) {
                isAll = true;
                properties.addFirst("-Dpostgres=required");
            } else if (argument.startsWith(EXCLUDED)) {
                excludedTag = argument.substring(EXCLUDED.length());
            } else {
                (argument.startsWith("-D") ? properties : names).add(argument);
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        List<Job> jobs = new Checks(arguments).jobs();
        if (Files.exists(Run.LOGS)) {
            Sources.delete(Run.LOGS);
        }
        boolean passed = Scheduler.run(jobs);
        Times.write();
        System.exit(passed ? 0 : 1);
    }

    private List<Job> jobs() {
        List<Job> scripts = Stages.all(properties);
        refuseUnknownNames(scripts);
        boolean isQuick = !isAll && names.isEmpty() && excludedTag == null;
        if (names.isEmpty()) {
            names.addAll(isAll ? stagesOf(scripts) : List.of("static", JavaTests.STAGE));
        }
        List<TestClass> classes = TestClass.ALL.stream()
                .filter(test -> names.contains(JavaTests.STAGE) || names.contains(test.simpleName()))
                .filter(test -> !isQuick || isQuick(test))
                .toList();
        if (isQuick) {
            System.out.printf(
                    "Running %d of %d test classes. './commons test --all' runs everything.%n",
                    classes.size(), TestClass.ALL.size());
        }
        var jobs = new ArrayList<>(scripts);
        jobs.removeIf(job -> !names.contains(job.stage()) && !names.contains(job.name()));
        String tag = excludedTag != null ? excludedTag : isQuick ? "long" : "none";
        jobs.addAll(new JavaTests(properties, tag).jobsFor(classes));
        if (names.contains(Mutants.STAGE)) {
            jobs.addAll(Mutants.jobsFor(Mutants.names()));
        }
        return Stages.withSetUp(jobs, scripts);
    }

    private static boolean isQuick(TestClass test) {
        return test.name().equals(REAL_NETWORK)
                || Times.of(test.name())
                        .map(_ -> Math.max(test.time().seconds(), test.time().processorSeconds()) <= QUICK_SECONDS)
                        .orElse(test.computes());
    }

    private void refuseUnknownNames(List<Job> scripts) {
        for (String name : names) {
            if (!stagesOf(scripts).contains(name)
                    && scripts.stream().noneMatch(job -> job.name().equals(name))
                    && TestClass.ALL.stream()
                            .noneMatch(test -> test.simpleName().equals(name))) {
                System.err.printf(
                        "commons: %s is no test class, and none of the stages %s.%n",
                        name, String.join(", ", stagesOf(scripts)));
                System.exit(2);
            }
        }
    }

    private static TreeSet<String> stagesOf(List<Job> scripts) {
        return new TreeSet<>(Stream.concat(scripts.stream().map(Job::stage), Stream.of(JavaTests.STAGE, Mutants.STAGE))
                .toList());
    }
}
