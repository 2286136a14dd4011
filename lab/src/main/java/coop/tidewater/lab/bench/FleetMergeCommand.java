package coop.tidewater.lab.bench;

import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.report.Grade;
import coop.tidewater.lab.report.ReportJson;
import coop.tidewater.lab.report.ShareRecord;
import coop.tidewater.lab.workload.WorkloadException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

@Command(
        name = "merge",
        description = "Merges the client machines' records into the report that 'commons bench' gives.",
        footer = Grade.HELP)
final class FleetMergeCommand implements Callable<Integer> {
    @Mixin
    private PlanOptions planOptions;

    @Mixin
    private Output output;

    @Option(
            names = "--records",
            required = true,
            arity = "1..*",
            paramLabel = "FILE",
            description = "One from each share.")
    private List<Path> files;

    @Override
    public Integer call() throws IOException {
        BenchPlan plan = planOptions.plan();
        output.requireWritable();
        List<ShareRecord> records = new ArrayList<>();
        for (Path file : files) {
            ShareRecord record = read(file);
            records.add(record);
            if (!record.plan().equals(plan.networkName())
                    || record.client() != records.getFirst().client()
                    || !record.network().equals(records.getFirst().network())) {
                throw new WorkloadException(file + " is from another workload, scaling, client or network");
            }
        }
        List<Share> shares = records.stream()
                .map(ShareRecord::share)
                .sorted(Comparator.comparingInt(Share::index))
                .toList();
        int count = shares.getFirst().count();
        if (!shares.equals(IntStream.range(0, count)
                .mapToObj(index -> new Share(index, count))
                .toList())) {
            throw new WorkloadException("there must be one record for each of the %d shares, but these are of %s"
                    .formatted(count, shares.stream().map(Share::index).toList()));
        }
        return output.report(plan, Map.of("client_machines", count), records);
    }

    private static ShareRecord read(Path file) throws IOException {
        try {
            return ReportJson.readRecord(Files.readString(file));
        } catch (JacksonException malformed) {
            throw new IOException(
                    file + " is not a record of 'fleet drive': " + malformed.getOriginalMessage(), malformed);
        }
    }
}
