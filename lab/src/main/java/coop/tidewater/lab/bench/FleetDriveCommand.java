package coop.tidewater.lab.bench;

import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.Outage;
import coop.tidewater.lab.crowd.ClientOption;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.report.Bottlenecks;
import coop.tidewater.lab.report.Grade;
import coop.tidewater.lab.report.ReportJson;
import coop.tidewater.lab.report.ShareRecord;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.WorkloadException;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "drive",
        description =
                "Drives one share of the load from an agreed moment, writes its record, checks it against the final order, and writes it again.",
        footer = Grade.HELP + " Only 'fleet merge' has the whole verdict.")
final class FleetDriveCommand implements Callable<Integer> {
    private static final Duration POLL_PERIOD = Duration.ofMillis(250);
    /** Waiting for the nodes ends this long before the start, so that it cannot make the first requests late. */
    private static final double COUNTDOWN_SECONDS = 3;

    @Mixin
    private PlanOptions planOptions;

    @Mixin
    private ClientOption client;

    @Mixin
    private Hosts hosts;

    @Option(names = "--share", required = true, paramLabel = "K", description = "This machine's share, from 0.")
    private int shareIndex;

    @Option(names = "--shares", required = true, paramLabel = "M", description = "How many client machines there are.")
    private int shares;

    @Option(
            names = "--start-at",
            required = true,
            paramLabel = "SECONDS",
            description = "When the first phase begins, as 'date +%%s' counts.")
    private long startEpochSeconds;

    @Option(names = "--record", required = true, paramLabel = "FILE", description = "Where to write the record.")
    private Path recordFile;

    @Option(
            names = "--fault-slack",
            paramLabel = "SECONDS",
            description = "How early or late a fault may be inflicted (default: ${DEFAULT-VALUE}).")
    private double faultSlackSeconds = 5;

    @Option(
            names = "--check-seconds",
            paramLabel = "SECONDS",
            description =
                    "The longest that the check may take. Nodes get half of it to catch up (default: ${DEFAULT-VALUE}).")
    private long checkSeconds = 600;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        RunClock clock = RunClock.startingAt(Instant.ofEpochSecond(startEpochSeconds));
        Share share = new Share(shareIndex, shares);
        BenchPlan plan = planOptions.plan();
        requireSupported(plan);
        Output.requireWritable(recordFile);
        plan.cast().deriveKeys(share);
        Optional<SSLContext> tls = plan.newTls();
        List<NodeAccess> endpoints = new ArrayList<>();
        for (int node = 0; node < plan.nodes(); node++) {
            endpoints.add(NodeAccess.remote(hosts.api(node), tls));
        }
        Consumer<String> say = System.err::println;
        try (var clients = new ClientMachine(
                plan, share, client.kind(), askForNetwork(endpoints, clock), endpoints, false, new Findings(), say)) {
            List<Integer> unready = clients.awaitNodes(() -> clock.seconds() > -COUNTDOWN_SECONDS);
            clients.requireSamePlan();
            System.err.printf(
                    "ready %.1f s before the start; nodes that do not serve: %s%n", -clock.seconds(), unready);
            Performance performance;
            try (var processor = new ProcessorWatch()) {
                performance = clients.drive(clock);
                performance.tally().counts().put(Tally.FULL_SECONDS, processor.fullSeconds());
            }
            write(clients.unchecked(performance, "the runner was stopped before its check had ended"));
            Waits waits = Waits.sum(performance.tally().byPhase());
            say.accept("%,d of %,d receipted; p50 %.0f ms, p99 %.0f ms; written to %s"
                    .formatted(waits.receipted(), waits.offered(), waits.millisAt(50), waits.millisAt(99), recordFile));
            Bottlenecks.of(performance.tally()).forEach(lack -> say.accept("this runner was a bottleneck: " + lack));

            ShareRecord record =
                    checkInTime(clients, performance, Timeline.of(plan).outages(faultSlackSeconds, faultSlackSeconds));
            write(record);
            say.accept("the check is over, and found %d violations"
                    .formatted(record.violations().size()));
            record.violations().forEach(System.err::println);
            record.unchecked().forEach((promise, why) -> say.accept(promise.label() + " was not checked: " + why));
            return Grade.of(
                            record.violations().isEmpty(),
                            record.tally().servedEverybody(record.payouts()),
                            record.unchecked().isEmpty())
                    .exitCode();
        }
    }

    private ShareRecord checkInTime(ClientMachine clients, Performance performance, List<Outage> outages)
            throws InterruptedException, ExecutionException {
        var check = new FutureTask<>(
                () -> clients.check(performance, outages, Instant.now().plusSeconds(checkSeconds / 2)));
        Thread.ofPlatform().name("check").daemon().start(check);
        try {
            return check.get(checkSeconds, TimeUnit.SECONDS);
        } catch (TimeoutException e) {
            return clients.unchecked(performance, "the check was cut short after " + checkSeconds + " s");
        } finally {
            check.cancel(true);
        }
    }

    /** Whoever fetches the file, at whatever moment, gets a whole record. */
    private void write(ShareRecord record) throws IOException {
        Path draft = Files.writeString(Path.of(recordFile + ".draft"), ReportJson.write(record));
        Files.move(draft, recordFile, StandardCopyOption.ATOMIC_MOVE);
    }

    /**
     * Takes one node's word for the network's id, which saves founding it here. Every other node then has to prove that it is in
     * the same network, and merging compares the shares.
     */
    private static Hash askForNetwork(List<NodeAccess> endpoints, RunClock clock) throws InterruptedException {
        try (Transport transport = new Transport(1)) {
            for (int turn = 0; clock.seconds() < 0; turn++) {
                try (NodeClient node = transport.connect(
                        endpoints.get(turn % endpoints.size()).forClients(), new Verifier(Hash.ZERO))) {
                    var status = NodeAudit.orEmpty(node.status()).join();
                    if (status.isPresent()) {
                        return status.get().network();
                    }
                }
                Thread.sleep(POLL_PERIOD);
            }
        }
        throw new WorkloadException("the time of --start-at came before any node had answered");
    }

    private static void requireSupported(BenchPlan plan) {
        for (Fault fault : plan.workload().faults()) {
            if (fault.effect() instanceof Fault.Leave) {
                throw new WorkloadException("the fault " + fault.name() + " is not supported on separate machines yet");
            }
        }
    }
}
