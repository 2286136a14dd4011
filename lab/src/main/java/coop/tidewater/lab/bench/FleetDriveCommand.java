package coop.tidewater.lab.bench;

import coop.tidewater.client.NodeClient;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.crowd.ClientOption;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.report.ReportJson;
import coop.tidewater.lab.report.ShareRecord;
import coop.tidewater.lab.workload.Fault;
import coop.tidewater.lab.workload.WorkloadException;
import coop.tidewater.protocol.crypto.Hash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "drive",
        description =
                "Drives one share of the load from an agreed moment, checks it against the final order, and writes its record.",
        footer = "It exits with 0 if it found no promise broken. Only 'fleet merge' has the whole verdict.")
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

    @Override
    public Integer call() throws IOException, InterruptedException {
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
                plan,
                share,
                1,
                client.kind(),
                askForNetwork(endpoints, clock),
                endpoints,
                false,
                new Findings(),
                say)) {
            List<Integer> unready = clients.awaitNodes(() -> clock.seconds() > -COUNTDOWN_SECONDS);
            System.err.printf(
                    "ready %.1f s before the start; nodes that do not serve: %s%n", -clock.seconds(), unready);
            Performance performance = clients.drive(clock);
            ShareRecord record =
                    clients.check(performance, Timeline.of(plan).outages(faultSlackSeconds, faultSlackSeconds));
            Files.writeString(recordFile, ReportJson.write(record));
            record.violations().forEach(System.err::println);
            return record.violations().isEmpty() ? 0 : 1;
        }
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
