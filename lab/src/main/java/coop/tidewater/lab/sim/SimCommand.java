package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Population;
import coop.tidewater.protocol.roster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

/** {@code commons sim}. */
@Command(
        name = "sim",
        description = "Run the nodes' own protocol code in simulated time, and check every promise.",
        sortOptions = false)
public final class SimCommand implements Callable<Integer> {
    private static final int MIN_NODES = 4;
    private static final int SCENARIO_NODES = 300;
    private static final int RANDOM_SEEDS = 100;
    private static final int SEEDS_BETWEEN_NEWS = 1_000;

    private static final String LINKS =
            "Links queue and serialise at each end, counting 4 bytes of framing, TLS records,"
                    + " 52 bytes of TCP/IP a segment, and acknowledgements; a loss holds up its connection; there is no congestion"
                    + " window. Clients are at their home node's site. Disk syncs and applying take time, the replica's own CPU none.";
    private static final String STAND_INS = "Signatures are cheap stand-ins of true size. The ledger is a stand-in (a"
            + " running hash, at most once) and reads are left out. Nodes share event objects, and what is a pure function"
            + " of an event is computed once for all. Details are those of the first seed. ";
    private static final String REALISTIC = "Signatures are cheap stand-ins of true size. The ledger, the event log and"
            + " the encoding of messages are the real ones, on simulated disks. ";

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            completionCandidates = Names.class,
            description = "One of: ${COMPLETION-CANDIDATES}. Without it, the seed picks size and faults.")
    private @Nullable String scenarioName;

    @Option(names = "--nodes", paramLabel = "N", description = "Default: 300 in a scenario, otherwise up to the seed.")
    private @Nullable Integer nodes;

    @Option(names = "--first-seed", paramLabel = "S", description = "Default: 1.")
    private long firstSeed = 1;

    @Option(names = "--seeds", paramLabel = "K", description = "Default: 1 in a scenario, otherwise 100.")
    private @Nullable Integer seeds;

    @Option(names = "--json", paramLabel = "FILE", description = "Where to write the report.")
    private @Nullable Path jsonFile;

    @Option(names = "--threads", description = "It changes nothing but the speed. Default: one for each core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--verbose", description = "Print each run's plan, and its progress second by second.")
    private boolean isVerbose;

    @Option(names = "--peak-seconds", description = "Default: 30. The stall is 20 times this. Less is non-standard.")
    private double peakSeconds = Scenario.STANDARD_PEAK_SECONDS;

    @Mixin
    private Tuning tuning;

    private final Summary summary = new Summary();

    static final class Names implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Arrays.stream(Scenario.values()).map(Scenario::toString).iterator();
        }
    }

    @Override
    public Integer call() throws IOException {
        require(
                nodes == null || (nodes >= MIN_NODES && nodes <= Roster.MAX_SEATS),
                "--nodes must be from " + MIN_NODES + " to " + Roster.MAX_SEATS);
        require(seeds == null || seeds >= 1, "--seeds must be at least 1");
        require(threads >= 1, "--threads must be at least 1");
        require(peakSeconds > 0, "--peak-seconds must be above 0");
        long startNanos = System.nanoTime();
        ObjectNode report = scenarioName == null ? runRandomSeeds() : runScenario(scenarioName);
        report.put("wall_seconds", Json.rounded((System.nanoTime() - startNanos) / 1e9));
        if (jsonFile != null) {
            Files.writeString(jsonFile, report.toPrettyString() + "\n");
        }
        report.remove("timeline");
        report.properties().forEach(field -> say(field.getKey() + ": " + field.getValue()));
        return summary.failedSeeds().isEmpty() ? 0 : 1;
    }

    private ObjectNode runScenario(String name) {
        Scenario scenario = Scenario.named(name)
                .orElseThrow(() -> usage("there is no scenario " + name + ", only " + String.join(", ", new Names())));
        int size = Objects.requireNonNullElse(nodes, SCENARIO_NODES);
        ObjectNode report = Json.object()
                .put("scenario", name)
                .put("nodes", size)
                .put("standard", tuning.isStandard() && peakSeconds >= Scenario.STANDARD_PEAK_SECONDS)
                .put("model", STAND_INS + LINKS);
        report.putObject("options")
                .put("first_seed", firstSeed)
                .put("peak_seconds", peakSeconds)
                .putPOJO("pace", tuning.pace(size))
                .putPOJO("rules", tuning.rules(size))
                .putPOJO("costs", tuning.costs());
        Path workloads = Path.of(System.getProperty("commons.root", "."), "workloads");
        var population = new Population(scenario.workload(workloads, peakSeconds), size);
        List<Result> results = seedRange(1)
                .mapToObj(seed -> run(scenario.plan(seed, population, tuning), threads))
                .toList();
        return report.setAll(summary.toJson()).setAll(results.getFirst().details());
    }

    private ObjectNode runRandomSeeds() {
        require(tuning.isStandard() && peakSeconds == Scenario.STANDARD_PEAK_SECONDS, "tuning needs a --scenario");
        OptionalInt size = nodes == null ? OptionalInt.empty() : OptionalInt.of(nodes);
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            seedRange(RANDOM_SEEDS)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> run(RandomPlan.of(seed, size), 1), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        ObjectNode report = Json.object().put("nodes", nodes).put("model", REALISTIC + LINKS);
        report.putObject("options").put("first_seed", firstSeed);
        return report.setAll(summary.toJson());
    }

    private LongStream seedRange(int defaultCount) {
        return LongStream.range(0, Objects.requireNonNullElse(seeds, defaultCount))
                .map(offset -> firstSeed + offset);
    }

    private Result run(Plan plan, int runThreads) {
        if (isVerbose) {
            say(plan.toString());
        }
        Result result = isVerbose
                ? Simulation.run(plan, runThreads, second -> say(second.toString()))
                : Simulation.run(plan, runThreads);
        int done = summary.add(result);
        if (done % SEEDS_BETWEEN_NEWS == 0) {
            say("%d seeds done, %d failed".formatted(done, summary.failedSeeds().size()));
        }
        if (!result.passed()) {
            var text = new StringBuilder(
                    "seed %d FAILED at %.1f s%n".formatted(plan.seed(), Micros.toSeconds(result.simulatedMicros())));
            result.violations()
                    .forEach(violation -> text.append("  %s: %s%n"
                            .formatted(violation.promise(), violation.examples().getFirst())));
            say(text + "  replay: " + replayCommand(plan.seed()));
        }
        return result;
    }

    /** The options that were given, but for those that choose seeds or outputs. */
    private String replayCommand(long seed) {
        var command = new StringBuilder("./commons sim");
        for (var option : spec.commandLine().getParseResult().matchedOptionsSet()) {
            if (!Set.of("--first-seed", "--seeds", "--json", "--threads", "--verbose")
                    .contains(option.longestName())) {
                option.originalStringValues()
                        .forEach(value -> command.append(' ')
                                .append(option.longestName())
                                .append(' ')
                                .append(value));
            }
        }
        return command + " --first-seed " + seed + " --seeds 1";
    }

    private void say(String line) {
        spec.commandLine().getOut().println(line);
    }

    private void require(boolean condition, String complaint) {
        if (!condition) {
            throw usage(complaint);
        }
    }

    private ParameterException usage(String complaint) {
        return new ParameterException(spec.commandLine(), complaint);
    }
}
