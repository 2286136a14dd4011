package coop.tidewater.lab.report;

import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.report.Report.Percentiles;
import coop.tidewater.lab.report.Report.Spread;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** A {@link Report} for people. Its last line has the waits and the verdict. */
@SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency for two private methods.
public final class ReportText {
    private final List<String> lines = new ArrayList<>();

    private ReportText() {}

    public static List<String> of(Report report) {
        ReportText summary = new ReportText();
        summary.line("%s on %d nodes, at commit %s", report.workload(), report.nodes(), report.commit());
        summary.row("options", "%s", report.options());
        summary.addLoad(report);
        summary.addNodes(report);
        summary.addVerdict(report);
        return summary.lines;
    }

    private void addLoad(Report report) {
        for (int index = 0; index < report.phases().size(); index++) {
            Report.Phase phase = report.phases().get(index);
            row(
                    "phase " + (index + 1),
                    "%,.0f/s offered, %,.0f/s receipted; %s; reads' p99 %.0f ms",
                    phase.offeredPerSecond(),
                    phase.receiptedPerSecond(),
                    text(phase.waitMs()),
                    phase.readMs().p99());
        }
        row("all actions", "%s; worst co-op's p99 %.0f ms", text(report.waitMs()), report.worstCoopP99Ms());
        report.stagesMs()
                .forEach((stage, waits) -> row("  " + stage, "p50 %.0f, p99 %.0f ms", waits.p50(), waits.p99()));
        row("healthy entry", "%s", text(report.healthyEntryWaitMs()));
        row("spared entry", "%s", text(report.sparedEntryWaitMs()));
        row("reads", "%,d, of which %,d given up; %s", report.reads(), report.readsGivenUp(), text(report.readMs()));
        for (Report.Batch batch : report.batches()) {
            row(
                    "batch",
                    "%,d of %,d paid in %.1f s; others meanwhile: %s",
                    batch.paid(),
                    batch.payees(),
                    batch.seconds(),
                    text(batch.othersWaitMs()));
        }
        report.abusers().forEach(abuse -> row(abuse.attack(), "against nodes %s: %s", abuse.nodes(), abuse.achieved()));
        row("counts", "%s", report.counts());
        row("generator late", "%s", text(report.generatorLatenessMs()));
    }

    private void addNodes(Report report) {
        row("node cores", "%s", text(report.nodeCores(), "%.2f"));
        row(
                "busiest node",
                "%s",
                report.busiestNodeCoresByThread().entrySet().stream()
                        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                        .map(thread -> String.format(Locale.ROOT, "%s %.2f", thread.getKey(), thread.getValue()))
                        .collect(Collectors.joining(", ")));
        row("node paused", "%s of the time", text(report.nodePausedShare(), "%.3f"));
        row("node memory", "%s", text(report.nodeRssMb(), "%.0f MB"));
        row(
                "node traffic",
                "out: %s; in: %s; to clients: %s",
                text(report.nodeMbitOut(), "%.1f Mbit/s"),
                text(report.nodeMbitIn(), "%.1f Mbit/s"),
                text(report.nodeMbitOutToClients(), "%.1f Mbit/s"));
        row("node disk", "%s at the end", text(report.phases().getLast().nodeDiskMb(), "%.0f MB"));
        for (Report.Fault fault : report.faults()) {
            String cut = fault.nodes().size() < fault.nodesWanted() ? " (cut from " + fault.nodesWanted() + ")" : "";
            if (fault.secondsToServe() == 0) {
                // Liars are never asked to serve again.
                row(fault.effect(), "nodes %s%s", fault.nodes(), cut);
                continue;
            }
            row(
                    fault.effect(),
                    "nodes %s%s served %.1f s after it ended, having fetched %.1f MB, and voted after %.1f s",
                    fault.nodes(),
                    cut,
                    fault.secondsToServe(),
                    fault.catchUpMb(),
                    fault.secondsToVote());
        }
    }

    private void addVerdict(Report report) {
        for (Violation violation : report.violations()) {
            line("%s was broken %,d times:", violation.promise().label(), violation.count());
            violation.examples().forEach(example -> line("  %s", example));
        }
        report.notChecked().forEach((promise, why) -> line("%s was not checked: %s", promise, why));
        List<String> broken = report.violations().stream()
                .map(violation -> violation.promise().label())
                .toList();
        List<String> shortfalls = report.runnerBottlenecks();
        if (!shortfalls.isEmpty()) {
            line("The runner was a bottleneck: %s.", String.join("; ", shortfalls));
        }
        line(
                "%,d of %,d receipted, %,d given up; p50 %.1f ms, p99 %.1f ms%s; %s",
                report.receipted(),
                report.offered(),
                report.givenUp(),
                report.waitMs().p50(),
                report.waitMs().p99(),
                shortfalls.isEmpty() ? "" : ", with the runner a bottleneck",
                broken.isEmpty() ? verdictIfNoneIsBroken(report) : "BROKEN: " + String.join(", ", broken));
    }

    /** An outage may outlast a client's patience and break no promise, but that is not to be taken for a good run. */
    private static String verdictIfNoneIsBroken(Report report) {
        var flaws = new ArrayList<String>();
        if (!report.servedEverybody()) {
            flaws.add(String.format(
                    Locale.ROOT,
                    "UNSERVED: %,d actions, %,d reads, %,d payees",
                    report.givenUp(),
                    report.readsGivenUp(),
                    report.unpaid()));
        }
        if (!report.notChecked().isEmpty()) {
            flaws.add("NOT CHECKED: " + String.join(", ", report.notChecked().keySet()));
        }
        if (count(report, Tally.ARCHIVES_BEHIND) > 0) {
            flaws.add("BEHIND: " + count(report, Tally.ARCHIVES_BEHIND)
                    + " archives, by over a minute when the load ended");
        }
        if (report.counts().containsKey(Tally.ARCHIVES_BEHIND) && count(report, Tally.RECEIPTS_FROM_ARCHIVES) == 0) {
            flaws.add("UNTESTED: P8 read no receipt from an archive");
        }
        return flaws.isEmpty() ? "every promise kept" : "no wrong answer, but " + String.join("; ", flaws);
    }

    private static long count(Report report, String what) {
        return report.counts().getOrDefault(what, 0L);
    }

    private void row(String label, String format, Object... values) {
        line("  %-15s %s", label, String.format(Locale.ROOT, format, values));
    }

    private void line(String format, Object... values) {
        lines.add(String.format(Locale.ROOT, format, values));
    }

    private static String text(Percentiles waits) {
        return String.format(
                Locale.ROOT,
                "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
                waits.p50(),
                waits.p99(),
                waits.p999(),
                waits.max());
    }

    private static String text(Spread spread, String format) {
        return String.format(Locale.ROOT, "median " + format + ", max " + format, spread.median(), spread.max());
    }
}
