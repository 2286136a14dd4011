package coop.tidewater.node;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.genesis.OldPostsCheck;
import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.ApiServer;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.archive.ArchiveWatch;
import coop.tidewater.node.archive.HttpArchive;
import coop.tidewater.node.archive.ListedArchives;
import coop.tidewater.node.cleanup.FoundingSweeper;
import coop.tidewater.node.cleanup.KeySweeper;
import coop.tidewater.node.cleanup.SetAsideSweeper;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.Disks;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.RetiredKeys;
import coop.tidewater.node.metrics.DiskWatch;
import coop.tidewater.node.metrics.Metrics;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.node.rescue.GivenUpSweeper;
import coop.tidewater.node.rescue.LockSweeper;
import coop.tidewater.node.runtime.ReplicaLoop;
import coop.tidewater.node.runtime.Threads;
import coop.tidewater.node.runtime.Watchdog;
import coop.tidewater.node.signatures.PairingsAhead;
import coop.tidewater.node.startup.OldPostsWatch;
import coop.tidewater.node.startup.Warmup;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.replica.host.Progress;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.verifier.VectorUnit;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A real node's links to its peers and its API, with the metrics and the chores that run beside them. */
public final class Sockets implements Connections {
    private final Node node;
    private final Warmup warmup = new Warmup();
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final CompletableFuture<Mesh> links = new CompletableFuture<>();
    private final CompletableFuture<ApiServer> clients = new CompletableFuture<>();
    private final AtomicBoolean isShortOfTime = new AtomicBoolean();
    private @Nullable ApiBudget budget;
    private @Nullable PairingsAhead pairings;

    public Sockets(Node node) {
        this.node = node;
    }

    @Override
    public void warmUpFor(List<Event> logged) {
        warmup.suit(logged, node.config().tls());
    }

    @Override
    public void open(Committee committee) throws IOException {
        warmup.awaitLibraries();
        Node.Opened opened = node.opened();
        NodeConfig config = node.config();
        ReplicaLoop loop = node.loop();
        pairings = node.pairingsAhead(committee);
        Mesh mesh = node.keep(new Mesh(config, opened.keys().nodeKey(), committee, opened.addresses()::of, pairings));
        mesh.fillKeysFrom(node.ledger()::keys);
        links.complete(mesh);
        budget = ApiBudget.of(
                config.uplinkBytesPerSecond(),
                mesh.traffic().sentBytes::sum,
                () -> loop.progress().filter(Progress::isUplinkCongested).isPresent());
    }

    @Override
    public long mempoolBytes() {
        return Objects.requireNonNull(budget).mempoolBytes();
    }

    @Override
    public void dial() {
        mesh().hurryFirstHandshakes(Runtime.getRuntime().availableProcessors());
        mesh().start();
    }

    @Override
    public void join() {
        node.loop().visitOften(replica -> isShortOfTime.set(replica.isShortOfTime()));
        node.loop().lifecycle().serveOnlyOnce(warmup::isOver);
        node.loop().start(node.running().replica(), node::readableHeight, mesh()::flush);
        warmup.nodeHasOpened();
    }

    private void admitClients() throws IOException {
        NodeConfig config = node.config();
        Threads threads = node.threads();
        ReplicaLoop loop = node.loop();
        Ledger ledger = node.ledger();
        Host host = node.host();
        int cores = Runtime.getRuntime().availableProcessors();
        // Threads of their own, so that clients do not queue behind events, and a flood of them cannot starve events.
        Executor prompt = threads.pool("intake", Math.max(1, cores / 2));
        Executor patient = threads.humblePool("intake-late", Math.max(1, cores / 2));
        // While checked actions are queueing, checking more of them can wait for the time that ordering leaves.
        Executor intake = task -> (host.admission().coops().isEmpty() ? prompt : patient).execute(task);
        ApiServer api = node.keep(ApiServer.start(
                config.api().resolve(),
                config.tls(),
                config.privacy(),
                Objects.requireNonNull(budget),
                ledger,
                host,
                intake,
                registry));
        mesh().relayTo((peer, message, handled) -> {
            int bytes = message.length;
            loop.post(replica -> replica.receivedBesides(bytes));
            api.fromPeer(peer, message, handled);
        });
        clients.complete(api);
    }

    @Override
    public void serve() throws IOException {
        admitClients();
        Node.Running running = node.running();
        DataFolder data = node.opened().data();
        NodeConfig config = node.config();
        Ledger ledger = node.ledger();
        Host host = node.host();
        var metrics = new Metrics(registry);
        metrics.watchLinks(mesh().traffic());
        metrics.watchHealth(host, ledger);
        Disks disks = Disks.of(config);
        metrics.watch(disks, config.dataFolder());
        metrics.watch(running.effects(), running.replica().counters(), ledger);
        metrics.watch(running.spotChecker());
        metrics.watch(running.effects().history());
        metrics.watch(VectorUnit.OF_THIS_PROCESS);
        node.keep(
                new ArchiveWatch(ledger, address -> new HttpArchive(address, host.archivePasses()), new SecureRandom())
                        .start(registry));
        SetAsideSweeper sweeper = node.keep(new SetAsideSweeper(
                        data, host::status, () -> ledger.certified().header().timeMillis())
                .start());
        config.foundingState().ifPresent(folder -> sweeper.also(new FoundingSweeper(folder, ledger)));
        sweeper.also(new LockSweeper(data, ledger, host::status));
        GivenUpSweeper.of(config.dataFolder(), ledger, new ListedArchives(ledger, host.archivePasses()), host::status)
                .forEach(sweeper::also);
        sweeper.also(new KeySweeper(new RetiredKeys(config.keyFile()), ledger, host::status));
        sweeper.also(new DiskWatch(disks));
        new OldPostsWatch(new OldPostsCheck(ledger), node.threads(), isShortOfTime::get).startIfDue();
        watchThreads();
    }

    private void watchThreads() {
        Threads threads = node.threads();
        threads.watchdog().watch("links", mesh().thread(), Watchdog.BRIEF);
        threads.watchdog().watch("api-desk", clients.join().deskThread(), Watchdog.BRIEF);
        Runnable tick = () -> {
            if (!threads.isStopped()) {
                threads.watchdog().tick();
            }
        };
        long tickMillis = Watchdog.TICK.toMillis();
        node.keep(Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("watchdog").daemon().factory()))
                .scheduleWithFixedDelay(tick, tickMillis, tickMillis, TimeUnit.MILLISECONDS);
    }

    /** The replica's thread waits for its inputs by itself. */
    @Override
    public void wake() {}

    @Override
    public void send(int[] peers, Message message) {
        mesh().send(peers, message);
    }

    @Override
    public void relay(int peer, byte[] message) {
        mesh().relay(peer, message);
    }

    @Override
    public void follow(Committee committee) {
        mesh().follow(committee);
        Objects.requireNonNull(pairings).follow(committee);
    }

    @Override
    public void certified(Receipts receipts) {
        clients.join().certified(receipts);
    }

    @Override
    public void hangUp(Optional<Message> lastWord) {
        lastWord.ifPresent(mesh()::sayLast);
        mesh().close();
    }

    private Mesh mesh() {
        return links.join();
    }

    /** The node closes each part in its turn. */
    @Override
    public void close() {}
}
