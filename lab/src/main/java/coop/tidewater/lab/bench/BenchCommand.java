package coop.tidewater.lab.bench;

import coop.tidewater.client.Endpoint;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.Outage;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.crowd.ClientOption;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.played.PlayedNodes;
import coop.tidewater.lab.report.Grade;
import coop.tidewater.lab.report.ShareRecord;
import coop.tidewater.lab.workload.WorkloadException;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = "Runs a workload against node processes on this machine, and checks every promise.",
        footer = Grade.HELP + " For separate machines, see 'commons fleet'.")
public final class BenchCommand implements Callable<Integer> {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
    /** A signal, or a change at the proxy, has taken effect within this. */
    private static final double SETTLING_SECONDS = 0.1;

    private static final int WARNINGS_SHOWN = 5;

    @Mixin
    private PlanOptions planOptions;

    @Mixin
    private NodeOptions nodeOptions;

    @Mixin
    private ClientOption client;

    @Mixin
    private Output output;

    // Gives waits like a real federation's; there is no gain to measure. It is off because the relay takes cores from
    // the nodes. Turn it on for any figure that is to stand for a wide area. Journal 040.
    @Option(names = "--wan", description = "Eight sites, round trips of 20 to 160 ms, 0.1%% loss, 200 Mbit/s a node.")
    private boolean wide;

    @Option(names = "--node-cores", paramLabel = "C", description = "Pins each node to C cores of its own.")
    private @Nullable Integer nodeCores;

    @Option(
            names = "--real-nodes",
            paramLabel = "1",
            description = "Only node 0 is a process; the runner plays the others.")
    private @Nullable Integer realNodes;

    @Option(
            names = "--release",
            paramLabel = "DIR",
            description = "Runs the nodes of the release that is built there, so that one runner times both.")
    private @Nullable Path releaseFolder;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where the run's temporary folder goes.")
    private Path parentFolder = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--logs", paramLabel = "DIR", description = "Keeps the nodes' logs there.")
    private @Nullable Path logs;

    @Option(
            names = "--keep-mb",
            paramLabel = "M",
            description = "Runs three archives, and has nodes keep M MB each of blocks, posts and lines.")
    private @Nullable Integer keptMegabytes;

    // Shows what a poll of 300,000, or 1,000 bookings of one slot, cost the other members; there is no gain to measure.
    // It is off so that runs compare with earlier ones. Turn it on after a change to polls or records. Journal 852.
    @Option(
            names = "--beside",
            paramLabel = "ACT",
            description =
                    "During the last phase but one, an assembly votes or clients race for a record: assembly or race.")
    private Sideshow.@Nullable Act beside;

    private final Findings findings = new Findings();
    private volatile BooleanSupplier hasAbuseBegun = () -> false;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        BenchPlan plan = planOptions.plan();
        requireSupported(plan);
        output.requireWritable();
        int processes = realNodes == null ? plan.nodes() : realNodes;
        Cores cores = nodeCores == null ? Cores.shared(processes) : Cores.pinned(processes, nodeCores);
        var crowding = new Crowding(processes, Runtime.getRuntime().availableProcessors());
        Map<String, Object> options = new LinkedHashMap<>();
        ShareRecord record;
        Optional<OtherRelease> release =
                Optional.ofNullable(releaseFolder).map(folder -> new OtherRelease(folder, planOptions.workloadFile()));
        try (LocalNetwork network = new LocalNetwork(plan, processes, wide, release, parentFolder)) {
            output.progress("founding %,d members, %,d spaces and %s GB of posts"
                    .formatted(
                            plan.workload().members(),
                            plan.workload().spaces(),
                            plan.workload().stateGigabytes()));
            Genesis genesis = network.found(
                    nodeOptions,
                    cores,
                    crowding,
                    keptMegabytes == null ? OptionalInt.empty() : OptionalInt.of(keptMegabytes),
                    this::crashed);
            try {
                output.progress("starting " + plan.nodes() + " nodes");
                network.start();
                cores.confineRunner();
                record = run(plan, network, genesis, crowding.countdown());
            } finally {
                tellOfLogs(network);
            }
            release.ifPresent(other -> options.put("release", other.folder().toString()));
            options.put("wan", wide);
            options.put("keep_mb", keptMegabytes);
            options.put("private", plan.isPrivate());
            options.put("node_cores", nodeCores);
            options.put("real_nodes", processes);
            network.played().ifPresent(played -> {
                options.put("played", PlayedNodes.DESCRIPTION);
                options.put("blocks_that_the_real_node_fetched", played.blocksServed());
            });
            options.put("node_heap_mb", nodeOptions.heapMegabytes(plan.cast().accounts(), processes));
            options.put("node_memory_gb", nodeOptions.memoryGibibytes());
            options.put("node_settings", nodeOptions.settings(crowding));
            options.put("node_jvm", crowding.describeJvm());
            options.put("node_java_options", nodeOptions.javaOptions());
            options.put(
                    "machine_cores",
                    Math.max(cores.pinnable().size(), Runtime.getRuntime().availableProcessors()));
            options.put("proxy_tick_p99_ms", network.proxyTickP99Millis());
        }
        return output.report(plan, options, List.of(record));
    }

    private ShareRecord run(BenchPlan plan, LocalNetwork network, Genesis genesis, Duration countdown)
            throws IOException, InterruptedException, ExecutionException {
        try (var clients = new ClientMachine(
                        plan,
                        Share.WHOLE,
                        client.kind(),
                        genesis.hash(),
                        network.endpoints(),
                        wide,
                        findings,
                        output::progress);
                var saboteur = new Saboteur(plan, genesis, network, output::progress)) {
            Instant deadline = Instant.now().plus(START_TIMEOUT);
            BooleanSupplier givesUp = () ->
                    Instant.now().isAfter(deadline) || !findings.violations().isEmpty();
            List<Integer> unready = clients.awaitNodes(givesUp);
            if (!unready.isEmpty()) {
                throw new IllegalStateException("nodes " + unready + " did not start to serve");
            }
            List<Endpoint> nodes =
                    network.endpoints().stream().map(NodeAccess::forClients).toList();
            if (network.archives().isPresent()) {
                network.archives().get().start(genesis.hash(), nodes);
            }
            RunClock clock = RunClock.startingAt(Instant.now().plus(countdown));
            hasAbuseBegun = () -> clock.seconds() >= plan.workload().abuseSeconds();
            Timeline timeline = Timeline.of(plan);
            var faults = new FutureTask<>(() -> saboteur.follow(timeline, clock));
            Thread.ofPlatform().name("faults").daemon().start(faults);
            var sideshow = new Sideshow(plan, genesis.hash(), nodes, clock, findings, output::progress);
            var sentBeside =
                    new FutureTask<Collection<Hash>>(() -> beside == null ? List.of() : sideshow.perform(beside));
            Thread.ofPlatform().name("beside").daemon().start(sentBeside);
            try (ArchiveProgress watch = network.archives()
                    .map(archives -> archives.watch(genesis.hash(), nodes, clock))
                    .orElse(null)) {
                output.progress("running for %.0f s".formatted(plan.workload().seconds()));
                Performance performance = clients.drive(clock);
                sentBeside.get().forEach(clients::alsoAllow);
                Saboteur.Deeds deeds = faults.get();
                deeds.operatorsReceipts().forEach(clients::alsoHold);
                if (watch != null) {
                    output.progress("waiting for the archives");
                    int laggards = watch.finish(findings).size();
                    performance.tally().counts().put(Tally.ARCHIVES_BEHIND, (long) laggards);
                }
                network.archives().ifPresent(archives -> {
                    archives.stopFollowing().forEach(clients::alsoExpect);
                    output.progress("the archives hold " + archives.held());
                });
                List<Outage> outages = timeline.outages(deeds.lateSeconds() + SETTLING_SECONDS, 0);
                return clients.check(performance, outages, Instant.MAX);
            } finally {
                faults.cancel(true);
            }
        }
    }

    private void requireSupported(BenchPlan plan) {
        if (beside != null && (plan.workload().phases().size() < 2 || plan.isPrivate() || realNodes != null)) {
            throw new WorkloadException(
                    "--beside takes a workload of several phases, and real nodes that are not private");
        }
        if (keptMegabytes != null && (keptMegabytes < 0 || realNodes != null)) {
            throw new WorkloadException("--keep-mb takes a size of 0 or more, and real nodes only");
        }
        if (realNodes != null && (realNodes != 1 || plan.nodes() < PlayedNodes.MIN_ROSTER_SIZE)) {
            throw new WorkloadException(
                    "--real-nodes can only be 1, of at least " + PlayedNodes.MIN_ROSTER_SIZE + " nodes");
        }
        if (realNodes != null && !plan.faults().strikes().stream().allMatch(PlayedNodes::canPlayBeside)) {
            throw new WorkloadException("with --real-nodes 1 each fault must hit node 0 alone, as \"share\": 0 with"
                    + " \"pick\": \"busiest\" does, and be no lie and no leave: played nodes suffer none");
        }
        if (releaseFolder != null
                && (realNodes != null || keptMegabytes != null || plan.nodes() > OtherRelease.MOST_NODES)) {
            throw new WorkloadException(
                    "--release takes up to " + OtherRelease.MOST_NODES + " nodes, all of them real, and no --keep-mb");
        }
    }

    private void crashed(String how) {
        output.progress(how);
        findings.add(Promise.P6, how);
        if (hasAbuseBegun.getAsBoolean()) {
            findings.add(Promise.P7, how);
        }
    }

    private void tellOfLogs(LocalNetwork network) throws IOException {
        List<String> warnings = network.warnings();
        if (!warnings.isEmpty()) {
            output.progress("the nodes logged " + warnings.size() + " warnings, such as:");
            warnings.stream().limit(WARNINGS_SHOWN).forEach(line -> output.progress("  " + line));
        }
        if (logs != null) {
            network.copyLogsTo(logs);
        }
    }
}
