import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Makes jobs of test classes. Short ones share JVMs, so that the code is loaded and compiled once for many. A load test has a
 * JVM to itself, and a slow class is split among several.
 *
 * @param properties system properties for the tests
 * @param excludedTag tests with this tag are left out
 */
record JavaTests(List<String> properties, String excludedTag) {
    static final String STAGE = "tests";

    private static final double SHARED_JVM_SECONDS = 120;
    private static final double PART_SECONDS = 240;
    private static final int LINES_OF_A_FAILURE = 200;

    List<Job> jobsFor(List<TestClass> classes) {
        var jobs = new ArrayList<Job>();
        var sharing = new ArrayList<TestClass>();
        for (TestClass test : classes) {
            if (test.mayShareJvm() && test.time().seconds() < SHARED_JVM_SECONDS) {
                sharing.add(test);
            } else {
                jobs.addAll(partsOf(test));
            }
        }
        sharing.sort(Comparator.comparing(test -> -test.time().seconds()));
        sharing.stream()
                .collect(groupingBy(test -> test.module() + " " + test.kind(), TreeMap::new, toList()))
                .values()
                .forEach(alike -> jobs.addAll(sharedJvmsOf(alike)));
        return jobs;
    }

    private List<Job> sharedJvmsOf(List<TestClass> classes) {
        var jobs = new ArrayList<Job>();
        int first = 0;
        var time = new Times.Time(0, 0);
        for (int end = 1; end <= classes.size(); end++) {
            time = time.plus(classes.get(end - 1).time());
            if (time.seconds() >= SHARED_JVM_SECONDS || end == classes.size()) {
                String name =
                        classes.get(first).name() + (end - first > 1 ? " and " + (end - first - 1) + " more" : "");
                jobs.add(job(name, classes.subList(first, end), time, List.of()));
                first = end;
                time = new Times.Time(0, 0);
            }
        }
        return jobs;
    }

    /** The last part runs whatever the others do not, so no test can be lost. */
    private List<Job> partsOf(TestClass test) {
        List<String> methods = test.independentMethods();
        int parts = Math.min(methods.size(), (int) Math.ceil(test.time().seconds() / PART_SECONDS));
        if (parts <= 1) {
            return List.of(job(test.name(), List.of(test), test.time(), List.of()));
        }
        var jobs = new ArrayList<Job>();
        var taken = new ArrayList<String>();
        for (int part = 1; part <= parts; part++) {
            String own = IntStream.iterate(part - 1, index -> index < methods.size(), index -> index + parts)
                    .mapToObj(methods::get)
                    .collect(joining("|"));
            String filter = part < parts
                    ? "--include-methodname=.*#(" + own + ")"
                    : "--exclude-methodname=.*#(" + String.join("|", taken) + ")";
            taken.add(own);
            String name = "%s, part %d of %d".formatted(test.name(), part, parts);
            jobs.add(job(name, List.of(test), test.time().times(1.0 / parts), List.of(filter)));
        }
        return jobs;
    }

    private Job job(String name, List<TestClass> classes, Times.Time time, List<String> filter) {
        Job.Kind kind = classes.getFirst().kind();
        return new Job(
                STAGE,
                name,
                kind,
                TestRun.costOf(kind, time),
                List.of(Stages.COMPILE),
                () -> run(name, classes, filter));
    }

    private Job.Outcome run(String name, List<TestClass> classes, List<String> filter)
            throws IOException, InterruptedException {
        TestClass first = classes.getFirst();
        var javaOptions = new ArrayList<>(properties);
        javaOptions.add("-XX:+ExitOnOutOfMemoryError");
        Path folder = Files.createTempDirectory("test");
        try {
            var options = new ArrayList<>(filter);
            options.add("--exclude-tag=" + excludedTag);
            boolean isQuick = classes.stream().allMatch(TestClass::suitsQuickCompiler) && !first.computes();
            var tests = TestRun.of(classes, folder, Run.logOf(STAGE, name), isQuick, javaOptions, options);
            record(classes, tests);
            Run run = tests.run();
            String details = run.passed()
                    ? run.omissions()
                    : tests.causes() + "To run it again: .ci/run "
                            + classes.stream().map(TestClass::simpleName).collect(joining(" ")) + "\n"
                            + run.lastLines(LINES_OF_A_FAILURE);
            return new Job.Outcome(tests.counts(), run.processorSeconds(), details);
        } finally {
            Sources.delete(folder);
        }
    }

    /** Classes that shared a JVM share its time, in proportion to that of their tests. */
    private static void record(List<TestClass> classes, TestRun tests) {
        var whole = new Times.Time(tests.run().seconds(), tests.run().processorSeconds());
        Map<String, Double> seconds = tests.secondsByClass();
        double[] weights = classes.stream()
                .mapToDouble(test -> 0.01 + seconds.getOrDefault(test.qualifiedName(), 0.0))
                .toArray();
        double sum = Arrays.stream(weights).sum();
        for (int i = 0; i < weights.length; i++) {
            Times.add(classes.get(i).name(), whole.times(weights[i] / sum));
        }
    }
}
