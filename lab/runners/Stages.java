import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The checks that are commands: all but the Java tests and the mutants. */
final class Stages {
    static final String COMPILE = "compile";
    private static final String BUILD = "build";
    private static final String NPM = "npm";

    private static final String MAVEN = "mvn --batch-mode --no-transfer-progress --quiet --threads 3";

    /**
     * A node with a heap of 1 GB, as 'commons up' gives it, warms itself up for a peak, which costs more than most tests. The
     * release's check and the Java tests start such nodes. This variable overrides the command line.
     */
    private static final String QUICK_NODES = "_JAVA_OPTIONS='-Xmx1000m " + Run.QUICK_COMPILER + "' ";

    private static final int BROWSER_WORKERS = Math.clamp(Machine.CORES / 5, 1, 6);

    /** The scripts have limits of their own, and on two cores a simulation takes long. */
    private static final Duration LIMIT = Duration.ofHours(3);

    private static final int LINES_OF_A_FAILURE = 40;
    private static final double NEW_SECONDS = 600;

    private Stages() {}

    /** @param properties for Maven */
    static List<Job> all(List<String> properties) {
        String maven = MAVEN + " "
                + String.join(" ", properties.stream().map(Stages::quoted).toList());
        String quickMaven = "MAVEN_OPTS=\"${MAVEN_OPTS:-} -XX:+UseSerialGC " + Run.QUICK_COMPILER + "\" ";
        return List.of(
                realTime(Job.SETUP, BUILD, 2, 1, List.of(), quickMaven + "./commons build"),
                realTime(
                        Job.SETUP,
                        COMPILE,
                        2,
                        1,
                        List.of(BUILD),
                        quickMaven + maven + " -Pquick,runners -Dmaven.test.skip=false test-compile"),
                realTime(Job.SETUP, NPM, 1, 1, List.of(), "web/ci install"),
                computing(
                        "static",
                        "error-prone",
                        2,
                        3,
                        List.of(),
                        "rm -rf ./*/target/static && " + quickMaven + maven + " -Pstatic --fail-at-end test-compile"),
                computing("static", "formatter", 2, 1, List.of(), quickMaven + maven + " --fail-at-end spotless:check"),
                computing(
                        "scripts",
                        "shellcheck",
                        1,
                        0,
                        List.of(),
                        "shellcheck --severity=warning commons .ci/{run,install,release,package,full-size} web/ci examples/run"
                                + " lab/mutants/run lab/outside/ci packaging/{deb,libraries} packaging/debian/p*"),
                computing("links", "links", 1, 0, List.of(), ".ci/links"),
                computing("web", "types", 2, 1, List.of(NPM), "web/ci check"),
                realTime("web", "library", 3, 2, List.of(NPM, BUILD), "web/ci library"),
                realTime(
                        "web",
                        "browser",
                        1.5 * BROWSER_WORKERS,
                        2 * BROWSER_WORKERS,
                        List.of(NPM, BUILD),
                        QUICK_NODES + "BROWSER_WORKERS=" + BROWSER_WORKERS + " web/ci browser"),
                // It builds the library again.
                realTime(
                        "examples",
                        "examples",
                        1.5,
                        2,
                        List.of(NPM, BUILD, "library"),
                        QUICK_NODES + "PORT=8600 examples/run"),
                realTime("outside", "outside", 2, 3, List.of(BUILD), "lab/outside/ci"),
                realTime("release", "release", 3, 5, List.of(NPM, BUILD), ".ci/release"),
                simulation("seeds", 4, 6, "--seeds 1000"),
                simulation("scenarios", 6, 10, "--check"),
                simulation("shared", 6, 10, "--check --set sharesChecking=true"),
                computing("full-size", "300-healthy", 3, 18, List.of(BUILD), ".ci/full-size healthy"),
                computing("full-size", "300-stalled", 5, 24, List.of(BUILD), ".ci/full-size stalled"));
    }

    /** The jobs that must run for these to run: the set-up, but not those that they only wait for. */
    static List<Job> withSetUp(List<Job> chosen, List<Job> all) {
        List<Job> needed = all.stream()
                .filter(job -> job.stage().equals(Job.SETUP) && !chosen.contains(job))
                .filter(job -> chosen.stream().anyMatch(later -> later.after().contains(job.name())))
                .toList();
        return needed.isEmpty()
                ? chosen
                : withSetUp(Stream.concat(needed.stream(), chosen.stream()).toList(), all);
    }

    private static Job simulation(String name, int mostThreads, int gigabytes, String options) {
        int threads = Math.min(mostThreads, Machine.CORES);
        String command = "COMMONS_JAVA_OPTIONS='-Xmx%dg -XX:ParallelGCThreads=%d' ./commons sim --threads %d %s"
                .formatted(gigabytes, threads, threads, options);
        return computing(name, name, threads, gigabytes, List.of(BUILD), command);
    }

    private static Job computing(
            String stage, String name, double cores, double gigabytes, List<String> after, String command) {
        return job(stage, name, Job.Kind.COMPUTING, cores, gigabytes, after, command);
    }

    private static Job realTime(
            String stage, String name, double cores, double gigabytes, List<String> after, String command) {
        return job(stage, name, Job.Kind.REAL_TIME, cores, gigabytes, after, command);
    }

    private static Job job(
            String stage,
            String name,
            Job.Kind kind,
            double cores,
            double gigabytes,
            List<String> after,
            String command) {
        double seconds = Times.of(name).map(Times.Time::seconds).orElse(NEW_SECONDS);
        return new Job(stage, name, kind, new Job.Cost(seconds, cores, gigabytes), after, () -> {
            var builder = new ProcessBuilder("bash", "-c", command).directory(Sources.ROOT.toFile());
            Run run = Run.of(builder, kind, Run.logOf(stage, name), LIMIT);
            Times.add(name, new Times.Time(run.seconds(), run.processorSeconds()));
            return new Job.Outcome(
                    Job.Counts.ofOne(run.passed()),
                    run.processorSeconds(),
                    run.passed() ? run.omissions() : run.failures() + run.lastLines(LINES_OF_A_FAILURE));
        });
    }

    private static String quoted(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }
}
