package coop.tidewater.lab.bench;

import static java.util.stream.Collectors.toMap;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.ReadingKeys;
import coop.tidewater.client.Transport;
import coop.tidewater.client.Verifier;
import coop.tidewater.lab.abuse.Abusers;
import coop.tidewater.lab.abuse.Harm;
import coop.tidewater.lab.abuse.Victim;
import coop.tidewater.lab.check.Balances;
import coop.tidewater.lab.check.BooksCheck;
import coop.tidewater.lab.check.ChainCheck;
import coop.tidewater.lab.check.ClientHistory;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.NodeCheck;
import coop.tidewater.lab.check.OrderCheck;
import coop.tidewater.lab.check.Outage;
import coop.tidewater.lab.check.Placement;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.crowd.ActionSigner;
import coop.tidewater.lab.crowd.ClientKind;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Share;
import coop.tidewater.lab.crowd.Stage;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Variation;
import coop.tidewater.lab.device.DeviceRequest;
import coop.tidewater.lab.device.Devices;
import coop.tidewater.lab.load.ClientConnections;
import coop.tidewater.lab.load.Driver;
import coop.tidewater.lab.load.LaneLayout;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.lab.load.SocketLimit;
import coop.tidewater.lab.report.ShareRecord;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One share of a run, from connecting to the nodes to its {@link ShareRecord}. It uses nothing but their public API. */
final class ClientMachine implements AutoCloseable {
    /** How long a request waits for others to the same node, beyond the driver's turn. */
    static final Duration LINGER = Duration.ofMillis(1);

    private static final int MAX_TRANSPORT_THREADS = 12;
    /** Of those that are free at the start. The rest are for the proxy and the shared connections. */
    private static final double SOCKETS_FOR_DEVICES = 0.85;

    private static final Duration READY_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_PERIOD = Duration.ofMillis(250);
    private static final ShareRecord.Order NO_ORDER = new ShareRecord.Order(0, 0, 0, Map.of());

    private final BenchPlan plan;
    private final List<NodeAccess> endpoints;
    private final Findings findings;
    private final Consumer<String> progress;
    /** The first lane's, which also takes what others have sent. */
    private final ClientHistory history;

    private final Transport transport;
    private final Verifier verifier;
    private final List<ClientConnections> connectionSets;
    private final ClientConnections connections;
    private final Optional<Devices> devices;
    private final Stage stage;
    private final Driver driver;
    private final NodeWatch watch;
    private List<List<Harm>> harms = List.of();
    private long connectionsOpened;

    ClientMachine(
            BenchPlan plan,
            Share share,
            ClientKind client,
            Hash network,
            List<NodeAccess> endpoints,
            boolean addsTrips,
            Findings findings,
            Consumer<String> progress) {
        this.plan = plan;
        this.endpoints = endpoints;
        this.findings = findings;
        this.progress = progress;
        int cores = Runtime.getRuntime().availableProcessors();
        LaneLayout lanes = LaneLayout.of(plan.workload(), plan.nodes(), share, cores);
        transport = new Transport(Math.min(MAX_TRANSPORT_THREADS, cores), LINGER, Integer.MAX_VALUE);
        verifier = new Verifier(network);
        connectionSets = Stream.generate(() -> new ClientConnections(
                        transport,
                        verifier,
                        new ReadingKeys().addTrusted(plan.gatewayKey()),
                        client,
                        endpoints.stream().map(NodeAccess::forClients).toList(),
                        node -> endpoints.get(node).direct().isEmpty(),
                        addsTrips))
                .limit(lanes.connectionSets())
                .toList();
        connections = connectionSets.getFirst();
        double shareOfSockets = plan.workload().abusers().isEmpty() ? SOCKETS_FOR_DEVICES : SOCKETS_FOR_DEVICES / 2;
        devices = plan.workload().hasDevices()
                ? Optional.of(new Devices(
                        verifier,
                        Optional.of(plan.cast()).filter(_ -> plan.isPrivate()).map(cast -> cast::key),
                        plan.workload().traffic(),
                        SocketLimit.share(shareOfSockets)))
                : Optional.empty();
        stage = new Stage(
                plan.cast(),
                plan.faults(),
                share,
                network,
                ActionSigner.of(plan.cast(), network),
                Variation.of(client));
        driver = new Driver(stage, lanes, connectionSets, devices, findings);
        history = driver.histories().getFirst();
        watch = new NodeWatch(plan, new NodeCheck(findings));
    }

    /** Waits until every node proves a read at a certified block, or until {@code givesUp}, and returns those that have not. */
    List<Integer> awaitNodes(BooleanSupplier givesUp) throws InterruptedException {
        driver.awaitHeadStart();
        List<Integer> waiting = IntStream.range(0, plan.nodes()).boxed().toList();
        do {
            Thread.sleep(POLL_PERIOD);
            List<Integer> asked = waiting;
            var readiness = asked.stream().map(this::isReady).toList();
            waiting = IntStream.range(0, asked.size())
                    .filter(index -> !readiness.get(index).join())
                    .mapToObj(asked::get)
                    .toList();
        } while (!waiting.isEmpty() && !givesUp.getAsBoolean());
        return waiting;
    }

    /** For nodes that another process has founded. */
    void requireSamePlan() {
        if (verifier.genesis()
                .filter(genesis -> !genesis.name().equals(plan.networkName()))
                .isPresent()) {
            throw new IllegalStateException("the nodes were founded for another workload, scaling or number of nodes");
        }
    }

    Performance drive(RunClock clock) throws InterruptedException, ExecutionException {
        for (int node = 0; node < plan.nodes(); node++) {
            if (ownApi(node).isPresent()) {
                watch.begin(node, ownApi(node).get(), clock);
            }
        }
        try (var abusers = new Abusers(plan.cast(), stage.network(), this::victim, clock)) {
            Performance performance = driver.run(plan.faults(), clock, watch::sampleNow, progress);
            harms = abusers.await();
            connectionsOpened =
                    connectionSets.stream().mapToLong(ClientConnections::opened).sum()
                            + devices.map(Devices::connectionsOpened).orElse(0L);
            performance.comebacks().forEach(watch::requireServed);
            return performance;
        }
    }

    /** Adds a receipt that another client got to those that are checked against the final order. */
    void alsoHold(Receipt receipt) {
        int entry = history.sent(receipt.actionId(), ClientHistory.Nature.MAY_BE_REJECTED, Double.NaN);
        history.receipted(entry, Placement.of(receipt.position(), receipt.outcome()), Double.NaN);
    }

    /** Adds an action that another client sent, and that the final order may or may not have. */
    void alsoExpect(Hash actionId) {
        history.sent(actionId, ClientHistory.Nature.MUST_SUCCEED, Double.NaN);
    }

    /** The same for one that the rules may refuse. */
    void alsoAllow(Hash actionId) {
        history.sent(actionId, ClientHistory.Nature.MAY_BE_REJECTED, Double.NaN);
    }

    /** What was measured, and found so far. It may be asked for while the check is under way on another thread. */
    ShareRecord unchecked(Performance performance, String why) {
        List<Map<String, Long>> abuses =
                harms.stream().map(ClientMachine::countsOf).toList();
        return record(
                performance,
                abuses,
                NO_ORDER,
                Arrays.stream(Promise.values()).collect(toMap(promise -> promise, _ -> why)));
    }

    /** @param laggardsDeadline a node that is still catching up by then is left unchecked */
    ShareRecord check(Performance performance, List<Outage> outages, Instant laggardsDeadline)
            throws InterruptedException {
        List<Integer> firstEntries = new ArrayList<>();
        for (List<Harm> ofOneAbuser : harms) {
            firstEntries.add(history.size());
            ofOneAbuser.forEach(harm -> Arrays.stream(harm.actionIds()).forEach(history::sentByAbuser));
        }
        firstEntries.add(history.size());
        progress.accept("checking %,d actions against the final order"
                .formatted(driver.histories().stream()
                        .mapToInt(ClientHistory::size)
                        .sum()));
        devices.ifPresent(Devices::close);
        List<OrderCheck> checks = driver.histories().parallelStream()
                .map(each -> new OrderCheck(each, findings))
                .toList();
        ShareRecord.Order order = checkOrder(checks, outages, performance.tally(), laggardsDeadline);
        watch.finish();
        List<Map<String, Long>> abuses = IntStream.range(0, harms.size())
                .mapToObj(abuser -> achieved(
                        harms.get(abuser), checks.getFirst(), firstEntries.get(abuser), firstEntries.get(abuser + 1)))
                .toList();
        return record(performance, abuses, order, findings.unchecked());
    }

    private ShareRecord record(
            Performance performance,
            List<Map<String, Long>> abuses,
            ShareRecord.Order order,
            Map<Promise, String> unchecked) {
        return new ShareRecord(
                plan.networkName(),
                stage.network().toString(),
                stage.share(),
                stage.variation().client(),
                performance.tally(),
                performance.payouts(),
                performance.comebacks().stream().map(watch::recovery).toList(),
                watch.costs(performance.endSeconds()),
                abuses,
                connectionsOpened,
                order,
                findings.violations(),
                unchecked,
                watch.peakStages());
    }

    @Override
    public void close() {
        watch.close();
        driver.close();
        devices.ifPresent(Devices::close);
        transport.close();
    }

    private Optional<Address> ownApi(int node) {
        return endpoints.get(node).direct().filter(_ -> stage.share().owns(node));
    }

    private Optional<Victim> victim(int node) {
        return ownApi(node)
                .map(api -> new Victim(
                        node,
                        new InetSocketAddress(api.host(), api.port()),
                        plan.workload().hasDevices(),
                        endpoints.get(node).link()));
    }

    private static Map<String, Long> countsOf(List<Harm> harms) {
        Map<String, Long> counts = new TreeMap<>();
        harms.forEach(harm -> harm.counts().forEach((deed, count) -> counts.merge(deed, count, Long::sum)));
        return counts;
    }

    private static Map<String, Long> achieved(List<Harm> harms, OrderCheck check, int fromEntry, int toEntry) {
        Map<String, Long> counts = countsOf(harms);
        counts.put("actions_ordered", (long) check.orderedAmong(fromEntry, toEntry));
        counts.put("actions_succeeded", (long) check.succeededAmong(fromEntry, toEntry));
        return counts;
    }

    private CompletableFuture<Boolean> isReady(int node) {
        return connectionSets.stream()
                .flatMap(set -> set.allTo(node).stream())
                .map(connection -> connection
                        .read(new Query.OfAccount(0), 0)
                        .handle((reading, _) ->
                                reading != null && reading.block().height() > 0))
                .reduce(answersADevice(node), (one, other) -> one.thenCombine(other, Boolean::logicalAnd))
                .completeOnTimeout(false, READY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** The device is a treasury's, which the run does not use. */
    private CompletableFuture<Boolean> answersADevice(int node) {
        if (devices.isEmpty() || connections.isPlayed(node)) {
            return CompletableFuture.completedFuture(true);
        }
        int treasury = plan.cast().population().treasuryOf(0);
        var read = new Request.Read(new Query.OfAccount(treasury), 0);
        var asked = new DeviceRequest(treasury, connections.addressOf(node), 0, read, Optional.empty());
        devices.get().send(asked);
        return asked.response().handle((response, _) -> response != null);
    }

    private long highest(ToLongFunction<ClientHistory> seen) {
        return driver.histories().stream().mapToLong(seen).max().orElseThrow();
    }

    private ShareRecord.Order checkOrder(
            List<OrderCheck> checks, List<Outage> outages, Tally tally, Instant laggardsDeadline)
            throws InterruptedException {
        NodeAudit audit = new NodeAudit(stage, connections, findings);
        long finalPosition = Math.max(highest(ClientHistory::highestPosition), audit.highestPosition());
        List<Integer> current = audit.awaitNodesAt(finalPosition, laggardsDeadline);
        Optional<Genesis> genesis = verifier.genesis();
        if (current.isEmpty() || genesis.isEmpty()) {
            for (Promise unchecked :
                    List.of(Promise.P1, Promise.P2, Promise.P3, Promise.P8, Promise.CREDITS_CONSERVED)) {
                findings.leaveUnchecked(
                        unchecked,
                        "no node serves position %d, so there is no final order to check against"
                                .formatted(finalPosition));
            }
            return NO_ORDER;
        }
        progress.accept("%d nodes serve position %,d".formatted(current.size(), finalPosition));
        audit.compareStateHashes(current, finalPosition);
        Balances balances = Balances.of(plan.cast().accounts(), plan.cast()::startingCredits, findings);
        progress.accept("reading every balance");
        long readPosition = audit.readBalances(current, finalPosition, balances);
        progress.accept("reading the order");
        var chain = new ChainCheck(stage.network(), genesis.get().header(), checks, Optional.of(balances), findings);
        var books = new BooksCheck(
                plan.cast().accounts(),
                plan.cast()::startingCredits,
                plan.workload().seed(),
                findings);
        FinalOrder order = new FinalOrder(stage, connections, current, chain, books, findings);
        order.followTo(readPosition, highest(ClientHistory::highestHeight));
        chain.finish(outages);
        // Every share has followed the whole order, so one of them can ask for all.
        if (stage.share().index() == 0) {
            List<Endpoint> real = current.stream()
                    .filter(node -> !connections.isPlayed(node))
                    .map(node -> endpoints.get(node).forClients())
                    .toList();
            tally.counts()
                    .put(
                            Tally.RECEIPTS_FROM_ARCHIVES,
                            BooksAudit.run(
                                    stage.network(),
                                    plan.gatewayKey(),
                                    real,
                                    chain.tip().position(),
                                    books,
                                    findings,
                                    progress));
        }
        return new ShareRecord.Order(
                chain.tip().position(),
                chain.derived(),
                checks.stream().mapToLong(OrderCheck::recognised).sum(),
                order.landmarks());
    }
}
