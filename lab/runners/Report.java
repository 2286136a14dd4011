import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Prints each job as it ends. At the end it prints each stage's times, the failures again, and the counts. */
final class Report {
    private static final int LINES_OF_A_REPEATED_FAILURE = 45;

    /** Its times are seconds since the run began. */
    record Entry(Job job, double from, double to, Job.Outcome outcome) {}

    private final long startNanos = System.nanoTime();
    private final List<Entry> entries = new ArrayList<>();

    double seconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    void add(Entry entry) {
        entries.add(entry);
        print(entry, Integer.MAX_VALUE);
    }

    /** Returns whether all passed. */
    boolean finish() {
        System.out.printf("%n%-10s %5s %6s %6s %18s%n", "stage", "jobs", "from s", "to s", "processor-minutes");
        entries.stream()
                .collect(groupingBy(entry -> entry.job().stage(), TreeMap::new, toList()))
                .forEach(Report::printStage);
        printStage("all", entries);
        System.out.println();
        entries.stream()
                .filter(entry -> !entry.outcome().passed())
                .forEach(entry -> print(entry, LINES_OF_A_REPEATED_FAILURE));
        Job.Counts counts = countsOf(entries);
        System.out.println(counts);
        return counts.failed() == 0 && counts.passed() > 0;
    }

    private static void print(Entry entry, int maxLines) {
        Job.Outcome outcome = entry.outcome();
        System.out.printf(
                "%-7s at %4.0f s, after %4.0f s and %4.0f of processor time: %s %s%n",
                !outcome.passed() ? "FAILED" : outcome.counts().passed() == 0 ? "skipped" : "ok",
                entry.to(),
                entry.to() - entry.from(),
                outcome.processorSeconds(),
                entry.job().stage(),
                entry.job().name());
        outcome.details().lines().limit(maxLines).forEach(line -> System.out.println("    " + line));
    }

    private static void printStage(String name, List<Entry> entries) {
        System.out.printf(
                "%-10s %5d %6.0f %6.0f %18.1f   %s%n",
                name,
                entries.size(),
                entries.stream().mapToDouble(Entry::from).min().orElse(0),
                entries.stream().mapToDouble(Entry::to).max().orElse(0),
                entries.stream()
                                .mapToDouble(entry -> entry.outcome().processorSeconds())
                                .sum()
                        / 60,
                countsOf(entries));
    }

    private static Job.Counts countsOf(List<Entry> entries) {
        return entries.stream().map(entry -> entry.outcome().counts()).reduce(Job.Counts.NONE, Job.Counts::plus);
    }
}
