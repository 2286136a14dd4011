package coop.tidewater.node;

import static java.lang.System.Logger.Level.ERROR;
import static java.lang.System.Logger.Level.INFO;
import static java.lang.System.Logger.Level.WARNING;

import coop.tidewater.ledger.Head;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.archive.ArchivePasses;
import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.config.LastSigned;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.config.SetupException;
import coop.tidewater.node.log.LogWriter;
import coop.tidewater.node.net.Mesh;
import coop.tidewater.node.rescue.LogAheadOfLedger;
import coop.tidewater.node.runtime.Applier;
import coop.tidewater.node.runtime.Gate;
import coop.tidewater.node.runtime.HistoryKeeper;
import coop.tidewater.node.runtime.PayloadSpill;
import coop.tidewater.node.runtime.PeerAddresses;
import coop.tidewater.node.runtime.Prefetcher;
import coop.tidewater.node.runtime.Priority;
import coop.tidewater.node.runtime.RealEffects;
import coop.tidewater.node.runtime.RelayLine;
import coop.tidewater.node.runtime.ReplicaHost;
import coop.tidewater.node.runtime.ReplicaLoop;
import coop.tidewater.node.runtime.Threads;
import coop.tidewater.node.runtime.Watchdog;
import coop.tidewater.node.signatures.ActionVerifier;
import coop.tidewater.node.signatures.GoodActions;
import coop.tidewater.node.signatures.GoodPairings;
import coop.tidewater.node.signatures.KeySigner;
import coop.tidewater.node.signatures.PairingsAhead;
import coop.tidewater.node.signatures.SignaturePool;
import coop.tidewater.node.signatures.SpotChecker;
import coop.tidewater.node.startup.LedgerOpening;
import coop.tidewater.node.startup.Recovery;
import coop.tidewater.node.startup.Stopwatch;
import coop.tidewater.node.startup.VersionGate;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.Effects;
import coop.tidewater.replica.Replica;
import coop.tidewater.replica.history.HistoryHealth;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.ReplicaSettings;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Start;
import coop.tidewater.replica.wire.Message;
import java.io.IOException;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A running node: the {@link Replica}, and the threads that give it sockets, disks and a clock.
 *
 * <pre>
 *   peers -- Mesh ---------+                +-- LogWriter      the event log
 *                          +-- ReplicaLoop -+-- SignaturePool  the actions' signatures
 *   clients -- ApiServer --+                +-- Applier        the ledger, whose receipts go to the ApiServer
 *                                           +-- the donors     blocks, snapshots and chains, for peers that are behind
 * </pre>
 */
public final class Node implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Node.class.getName());

    private final NodeConfig config;
    private final Tap tap;
    private final Platform platform;
    private final Threads threads;
    private final Clock clock;
    private final Connections connections;
    private final ReplicaLoop loop;
    private final RelayLine relayLine = new RelayLine();
    private final GoodActions goodActions = new GoodActions();
    private final GoodPairings goodPairings = new GoodPairings();
    private final Host host;
    private final CompletableFuture<HistoryKeeper> keeper = new CompletableFuture<>();
    private final CompletableFuture<EventRef> forged = new CompletableFuture<>();
    /** The newest first, which is the order of closing. */
    private final Deque<AutoCloseable> parts = new ConcurrentLinkedDeque<>();

    private @Nullable Opened opened;
    private @Nullable KeySigner notary;
    private @Nullable Running running;

    /** What a node has once it has read its disk. */
    record Opened(DataFolder data, NodeKeys keys, Ledger ledger, PeerAddresses addresses) {}

    /** And what it has once its replica is made. */
    record Running(Replica replica, RealEffects effects, SpotChecker spotChecker) {}

    private Node(NodeConfig config, Tap tap, Platform platform) {
        this.tap = tap;
        this.config = config;
        this.platform = platform;
        this.threads = new Threads(platform);
        this.clock = tap.clock(platform.clock());
        this.connections = platform.connect(this);
        this.loop = new ReplicaLoop(config.id(), threads, clock, tap, connections::wake);
        this.host = tap.host(new ReplicaHost(
                platform, config.otherNodes(), loop, threads, connections::relay, keeper, goodActions, relayLine));
    }

    /**
     * @param isRestored the operator's word that the data folder may lack what this node has signed
     * @throws SetupException if it cannot start, in which case nothing is left open
     */
    public static Node start(NodeConfig config, boolean isRestored) {
        return start(config, isRestored, Tap.NONE);
    }

    public static Node start(NodeConfig config, boolean isRestored, Tap tap) {
        return start(config, isRestored, tap, Platform.system(config));
    }

    static Node start(NodeConfig config, boolean isRestored, Tap tap, Platform platform) {
        try {
            return start(config, isRestored, tap, platform, true);
        } catch (LedgerOpening.UnforeseenException e) {
            LOG.log(WARNING, "starting again, with the ledger first: " + e.getMessage());
            return start(config, isRestored, tap, platform, false);
        }
    }

    private static Node start(NodeConfig config, boolean isRestored, Tap tap, Platform platform, boolean mayJoinFirst) {
        var node = new Node(config, tap, platform);
        try {
            node.assemble(config.readGenesis(), NodeKeys.read(config.keyFile()), isRestored, mayJoinFirst);
            return node;
        } catch (SetupException | LedgerOpening.UnforeseenException e) {
            node.close();
            throw e;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw new SetupException("cannot start: " + e.getMessage(), e);
        }
    }

    private void assemble(Genesis genesis, NodeKeys keys, boolean isRestored, boolean mayJoinFirst) throws IOException {
        DataFolder.requireOwnedByThisUser(config.dataFolder());
        Hash network = genesis.hash();
        var stopwatch = new Stopwatch();
        stopwatch.lap("Java");
        DataFolder data = keep(DataFolder.open(config.dataFolder(), network, config.id()));
        data.mendTornLedger();
        data.carryOver(genesis);
        // From here on, nothing that it has said towards a rescue is its last word.
        data.remove(DataFolder.RescueFile.NOTES);
        data.clearScratch(); // An audit or a rescue that was killed has left texts there, which may be erased.
        LastSigned lastSigned = LastSigned.read(config.keyFile(), keys.nodeKey().publicKey());
        Platform.DiskTask<Recovery> reading = platform.begin("log-reader", () -> {
            Recovery found = Recovery.of(data, lastSigned, network, isRestored, platform);
            stopwatch.endBeside("event log");
            connections.warmUpFor(found.events());
            relayLine.startWith(found.events());
            return found;
        });
        AutoCloseable unfinished = keep(() -> reading.get().disk().close());
        Ledger ledger = keep(Recovery.unloadedLedger(config, genesis, data, data.ledger(), platform));
        stopwatch.lap("store");
        parts.remove(unfinished); // It would hold on to the logged events.
        Recovery recovery = reading.get();
        keep(recovery.disk());
        stopwatch.lap("event log");
        var opening = new LedgerOpening(ledger, mayJoinFirst);
        Head head = opening.head(recovery);
        Recovery.requireCertified(head, ledger);
        stopwatch.lap("head");
        Roster roster = head.roster();
        keep(threads);
        var versions = new VersionGate(data, threads);
        if (!versions.admits(roster)) {
            throw new SetupException(threads.haltReason().orElseThrow());
        }
        var addresses = new PeerAddresses(ledger);
        opened = new Opened(data, keys, ledger, addresses);
        var history = new HistoryKeeper(
                config.id(),
                ledger,
                ArchivePasses.ofSeat(ledger.genesis().hash(), keys.nodeKey()),
                data.shards(),
                new SignatureChecks(network, new KeySigner(keys)),
                loop,
                platform,
                threads);
        keeper.complete(history);
        keep(connections).open(head.lineage().newest());

        MemoryBudget memory = platform.memory();
        int helpers = Math.max(1, platform.cores() - 2);
        // On the log's thread, so that what waits to be spilled is bounded by the log's backlog.
        Executor logThread = threads.start("log", Watchdog.BRIEF, Priority.GRAPH);
        var spill = new PayloadSpill(data.spilledPayloads(), memory.payloadBytes(), logThread);
        var log = new LogWriter(
                recovery.log(),
                logThread,
                memory.unloggedBytes(),
                threads::isStopped,
                mark -> loop.post(replica -> replica.synced(mark)),
                lastSigned,
                () -> data.declare(DataFolder.Origin.CONTINUED));
        var spotChecker = new SpotChecker(network, config.id(), platform.random(), (event, reason) -> {
            forged.complete(event);
            threads.halt(reason);
        });
        var signatures = new SignaturePool(
                new ActionVerifier(network, platform.newVerifier(), goodActions),
                spotChecker,
                threads.pool("signatures", 1),
                threads.humblePool("signature-help", helpers),
                helpers,
                memory.decodedBytes(),
                new Prefetcher(ledger, threads.humblePool("prefetch", Prefetcher.THREADS)));
        var logAhead = new LogAheadOfLedger(ledger, recovery.events(), data.firstOpenEpoch());
        Executor applierThread = threads.start("applier", Watchdog.LONG, Priority.LEDGER);
        Gate gate = threads.ledgerGate();
        var applier = new Applier(
                gate.before(applierThread),
                gate.before(threads.start("filler")),
                ledger,
                signatures,
                log,
                logAhead,
                loop,
                memory,
                connections::certified);

        notary = new KeySigner(keys, goodPairings, lastSigned.firstEpoch(), data.firstOpenEpoch());
        notary.enter(roster);
        loop.seats().follow(roster);
        var effects = new RealEffects(
                connections,
                addresses,
                ledger,
                gate.before(threads.start("donor")),
                gate.before(threads.start("donor-of-chains")),
                history,
                threads.start("tickets", Watchdog.LONG, Priority.GRAPH),
                log,
                spill,
                signatures,
                applier,
                notary,
                loop,
                versions,
                stopwatch,
                threads);
        threads.onHalt(reason -> halted(reason, data));

        long seed = platform.random().nextLong();
        var start = new Start(
                config.id(),
                head.block().header(),
                head.lineage(),
                // No block of a retired version is run here, so only a snapshot brings such a ledger on.
                head.hasState() && !Version.isRetired(roster.version()),
                recovery.events(),
                recovery.log().recoveredNotes(),
                recovery.log().proofs(),
                recovery.firstRememberedEpoch(),
                seed);
        announce(genesis, start, keys);
        var settings = ReplicaSettings.standard(
                config.eventMillis(),
                config.uplinkBytesPerSecond(),
                config.sharesChecking(),
                head.hasState()
                        ? config.replayLimit().withAccounts(head.accounts().orElseThrow())
                        : config.replayLimit(),
                connections.mempoolBytes(),
                memory);
        Effects tapped = tap.effects(new Tap.Parts(start, settings, clock, effects, loop::post));
        // The handshakes go on while the replica reads its events. What the peers send waits for it.
        connections.dial();
        stopwatch.lap("libraries");
        var replica = new Replica(start, settings, notary, loop.replicaClock(), tapped);
        stopwatch.lap("graph");
        running = new Running(replica, effects, spotChecker);
        history.start(running.replica());
        loop.visitOften(core -> core.ledgerIsAt(ledger.writeUnderWay()));
        loop.visitOften(
                core -> spill.prunedBelow(core.roster().epoch(), core.graph().floor()));
        connections.join();
        opening.finish(platform);
        stopwatch.lap("state");
        connections.serve();
        gate.open();
        stopwatch.lap("clients");
        stopwatch.report();
    }

    private void announce(Genesis genesis, Start start, NodeKeys keys) {
        LOG.log(INFO, "node " + config.id() + " of " + genesis);
        LOG.log(INFO, "clients on " + config.api() + ", peers on " + config.listen());
        LOG.log(
                INFO,
                "at block " + start.certified().height() + ", with "
                        + start.logged().size() + " logged events");
        int creator = start.roster().creatorOf(config.id());
        if (creator < 0 || !keys.holds(start.roster().seat(creator))) {
            LOG.log(
                    INFO,
                    "the keys in " + config.keyFile() + " are not those of seat " + config.id() + " in epoch "
                            + start.roster().epoch() + "; unless they have been admitted since, no peer will answer");
        }
        if (start.firstRememberedEpoch() == Start.NO_EPOCH) {
            LOG.log(
                    INFO,
                    "this node must let the others move ahead before it signs: its data folder is older than its last signature, or may be");
        }
        if (!SigningKey.isAccelerated()) {
            LOG.log(WARNING, "Corretto's native library did not load, so signatures will cost twice as much");
        }
    }

    private void halted(String reason, DataFolder data) {
        if (state() == Lifecycle.State.RESTARTING) {
            LOG.log(WARNING, "stopping to start again: " + reason);
            connections.hangUp(Optional.empty());
            return;
        }
        LOG.log(ERROR, "HALTED: " + reason);
        connections.hangUp(forged.isDone() ? Optional.of(new Message.ForgeryAlarm(forged.join())) : Optional.empty());
        try {
            data.recordHalt(reason);
        } catch (IOException e) {
            LOG.log(ERROR, "could not record the halt: " + e.getMessage());
        }
    }

    public NodeStatus status() {
        return host.status();
    }

    void halt(String reason) {
        threads.halt(reason);
    }

    /** For a node that has stopped, and is left to its operator. */
    void stayHalted() {
        if (state() == Lifecycle.State.RESTARTING) {
            LOG.log(ERROR, "HALTED: " + threads.haltReason().orElseThrow());
        }
        loop.lifecycle().settle(Lifecycle.State.HALTED);
    }

    /** For one that has stopped, and is to start again once its disk has room and works. */
    void awaitDisk() {
        loop.lifecycle().settle(Lifecycle.State.AWAITING_DISK);
    }

    /** It reads no disk. */
    Roster roster() {
        return Objects.requireNonNull(notary).roster();
    }

    Lifecycle.State state() {
        return loop.lifecycle().state();
    }

    /** What was thrown, if that is why the node has halted. */
    Optional<Throwable> failure() {
        return threads.cause();
    }

    /** What its clients' requests go to. */
    public Host host() {
        return host;
    }

    public Ledger ledger() {
        return opened().ledger;
    }

    public HistoryHealth historyHealth() {
        return keeper.thenApply(HistoryKeeper::health).getNow(HistoryHealth.UNKNOWN);
    }

    public Mesh.Listener peerListener() {
        return loop;
    }

    /** For a platform without threads: gives the replica its inputs, and says when its next turn is due. Empty once the node has stopped. */
    public OptionalLong turn() {
        return threads.isStopped()
                ? OptionalLong.empty()
                : OptionalLong.of(loop.turn(running().replica, this::readableHeight));
    }

    long readableHeight() {
        return ledger().certified().header().height();
    }

    NodeConfig config() {
        return config;
    }

    Threads threads() {
        return threads;
    }

    /** The replica's loop, behind a thread that checks tickets and certificates for it. */
    PairingsAhead pairingsAhead(Committee committee) {
        Executor thread = threads.start("pairings", Watchdog.LONG, Priority.GRAPH);
        return new PairingsAhead(loop, loop::progress, committee, goodPairings, thread, clock);
    }

    ReplicaLoop loop() {
        return loop;
    }

    Opened opened() {
        return Objects.requireNonNull(opened);
    }

    Running running() {
        return Objects.requireNonNull(running);
    }

    <T extends AutoCloseable> T keep(T part) {
        parts.push(part);
        return part;
    }

    /** For a node inside a larger program. Nothing depends on it: a node may always just be killed. */
    @Override
    public void close() {
        for (AutoCloseable part = parts.poll(); part != null; part = parts.poll()) {
            try {
                part.close();
            } catch (Exception e) {
                LOG.log(WARNING, "could not close " + part, e);
            }
        }
    }
}
