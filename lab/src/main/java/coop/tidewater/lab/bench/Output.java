package coop.tidewater.lab.bench;

import coop.tidewater.lab.load.Driver;
import coop.tidewater.lab.report.Report;
import coop.tidewater.lab.report.ReportJson;
import coop.tidewater.lab.report.ReportText;
import coop.tidewater.lab.report.Reporter;
import coop.tidewater.lab.report.ShareRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a run's progress and its report go: progress to the error stream, so that the summary ends the output. */
final class Output {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", paramLabel = "FILE", description = "Writes the report there.")
    private @Nullable Path json;

    /** So that a mistyped path does not cost a whole run. */
    static void requireWritable(Path file) throws IOException {
        Path folder = file.toAbsolutePath().getParent();
        if (folder == null || !Files.isWritable(Files.createDirectories(folder)) || Files.isDirectory(file)) {
            throw new IOException("cannot write " + file);
        }
    }

    void requireWritable() throws IOException {
        if (json != null) {
            requireWritable(json);
        }
    }

    void progress(String line) {
        command.commandLine().getErr().println(line);
        command.commandLine().getErr().flush();
    }

    /** Returns the exit code. */
    int report(BenchPlan plan, Map<String, Object> runnerOptions, List<ShareRecord> records) throws IOException {
        Map<String, Object> options = new LinkedHashMap<>();
        options.put("rate_factor", plan.scaling().rateFactor());
        options.put("member_factor", plan.scaling().memberFactor());
        options.put("time_factor", plan.scaling().timeFactor());
        options.put("client", records.getFirst().client().toString());
        options.put("state_gb", plan.workload().stateGigabytes());
        options.put(
                "requests_share_a_message_within_ms",
                Driver.TURN.plus(ClientMachine.LINGER).toMillis());
        options.putAll(runnerOptions);
        Report report = new Reporter(plan.cast().population(), plan.faults(), records).report(options, Shell.commit());
        if (json != null) {
            Files.writeString(json, ReportJson.write(report));
        }
        ReportText.of(report).forEach(command.commandLine().getOut()::println);
        command.commandLine().getOut().flush();
        return report.grade().exitCode();
    }
}
