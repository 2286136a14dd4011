package coop.tidewater.node.api.session;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.node.api.ApiBudget;
import coop.tidewater.node.api.Host;
import coop.tidewater.node.api.fair.ArchiveRation;
import coop.tidewater.node.api.fair.ClientUplink;
import coop.tidewater.node.api.fair.FairScheduler;
import coop.tidewater.node.api.fair.IoThread;
import coop.tidewater.node.api.privacy.Permissions;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.api.read.EpochEdits;
import coop.tidewater.node.api.read.HeldReads;
import coop.tidewater.node.api.read.OldBlocks;
import coop.tidewater.node.api.read.Reads;
import coop.tidewater.node.api.relay.Relay;
import coop.tidewater.node.api.request.ApiMetrics;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.api.request.Ticket;
import coop.tidewater.node.api.request.TrafficClass;
import coop.tidewater.node.api.request.TrafficClass.Pool;
import coop.tidewater.node.api.session.Lanes.Destination;
import coop.tidewater.node.api.submit.ActionValidator;
import coop.tidewater.node.api.submit.PendingActions;
import coop.tidewater.node.api.submit.PooledSignatures;
import coop.tidewater.node.signatures.ActionVerifier;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.crypto.Ed25519Verifier;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.replica.host.RepeatLog;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * All that a node does for its clients, short of sockets, threads and the system's clock, which it is given.
 *
 * <p>A {@link Caller} turns its bytes into {@link Ticket}s when its I/O thread gives it a turn. The {@link TrafficClass} of each says where it
 * waits. An action is checked by the {@link ActionValidator}, and stays in {@link PendingActions} until its block is certified. A read goes to
 * {@link Reads}, or through the {@link Relay} while this node is behind.
 */
public final class ClientDoor {
    public static final int READER_THREADS = 4;

    /** Each may read a whole block before the ration hears of it. */
    public static final int ARCHIVE_THREADS = 16;

    public static final int OLD_POST_THREADS = 64;

    public static final Duration REVIEW_INTERVAL = Duration.ofMillis(250);
    /** A question takes up to twenty round trips, so one at a time would be less than one a second from a far archive. */
    private static final int ARCHIVE_TURNS_AT_ONCE = 8;

    private static final int ACTIONS_PER_TURN = 64;
    private static final int READS_PER_TURN = 16;

    /** Blocks, statements, feeds and the graph get this part of one core between them. */
    private static final double DOWNLOADS_SHARE = 0.5;

    /**
     * @param io the first of the I/O threads, which also serves relaying peers
     * @param desk one thread, which keeps the clients who wait for a block
     * @param downloads one thread
     */
    public record Workers(
            IoThread io,
            Executor desk,
            Executor intake,
            Executor readers,
            Executor downloads,
            Executor archives,
            Executor oldPosts,
            int cores,
            Ed25519Verifier verifier) {}

    final Host host;
    final IoThread thread;
    final DoorClock clock;
    private final Ledger ledger;
    final ConnectionLimiter limiter;
    private final DoorLoop firstLoop;
    private final long copyLogBytes;
    final Map<Pool, Destination> pools;
    private final Executor deskThread;
    private final Permissions permissions;
    private final ApiMetrics metrics;
    private final ClientUplink uplink;
    private final EpochEdits rosters;
    private final ArchiveSource archives;
    private final RepeatLog repeatLog;
    private final PendingActions desk;
    private final HeldReads heldReads;
    private final Reads reads;
    private final Relay relay;
    private final RelayServer relayServer;

    /** @param archivesSpending is given whom to tell of the bytes that are read from them */
    public ClientDoor(
            Ledger ledger,
            Host host,
            Privacy privacy,
            ApiBudget budget,
            Workers workers,
            Function<LongConsumer, ArchiveSource> archivesSpending,
            PrometheusRegistry registry) {
        this.host = host;
        this.thread = workers.io;
        this.clock = host.clock();
        this.ledger = ledger;
        this.deskThread = workers.desk;
        this.permissions = new Permissions(ledger, host.status().id(), privacy);
        this.desk = new PendingActions(ledger, host, deskThread);
        this.heldReads = new HeldReads(ledger, deskThread);
        this.reads = new Reads(ledger, host, heldReads, desk::size, new OldBlocks(clock::nowMillis));
        this.rosters = new EpochEdits(ledger);
        this.relay = new Relay(ledger, host, budget);
        this.metrics = new ApiMetrics(registry, desk::size);
        this.limiter = new ConnectionLimiter(budget, metrics, clock);
        this.uplink = new ClientUplink(budget, clock, metrics);
        this.copyLogBytes = budget.repeatLogBytes() / 2;
        this.firstLoop = newLoop(thread);
        this.repeatLog = new RepeatLog(budget.repeatLogBytes(), host.dice().nextLong());
        var ration = new ArchiveRation(budget.uplinkBytesPerSecond(), clock);
        this.archives = archivesSpending.apply(ration::spend);
        this.pools = poolsOf(workers, ledger, ration);
        this.relayServer = new RelayServer(this, budget);
    }

    /** Each has a slot for each request, and enough of them that a thread finds its next job without waiting for the I/O thread. */
    private Map<Pool, Destination> poolsOf(Workers workers, Ledger ledger, ArchiveRation ration) {
        var verifier = new ActionVerifier(ledger.genesis().hash(), workers.verifier, host.goodActions());
        var signatures = new PooledSignatures(
                thread, workers.intake, verifier, () -> host.status().peers() + 1);
        var validator = new ActionValidator(ledger, host, reads, desk, signatures);
        int actionTurnsAtOnce = 2 + workers.cores;
        var intake = new FairScheduler(clock, signatures, actionTurnsAtOnce * ACTIONS_PER_TURN);
        var readers = new FairScheduler(clock, workers.readers, 4 * READER_THREADS * READS_PER_TURN);
        var downloads = new FairScheduler(clock, workers.downloads, 1).rationedTo(DOWNLOADS_SHARE);
        var far = new FairScheduler(clock, workers.archives, ARCHIVE_THREADS).pausedBy(ration::restNanos);
        var oldPosts = new FairScheduler(clock, workers.oldPosts, OLD_POST_THREADS).pausedBy(ration::restNanos);
        return Map.of(
                Pool.INTAKE,
                new Destination(intake, ACTIONS_PER_TURN, 1, actionTurnsAtOnce, 1, turn -> {
                    signatures.noteRequests(turn.size());
                    return validator.serve(relay.take(turn, validator::isWellSigned));
                }),
                Pool.READERS,
                new Destination(readers, READS_PER_TURN, 1, READER_THREADS, READS_PER_TURN, unfined(this::read)),
                Pool.DOWNLOADS,
                new Destination(downloads, 1, 1, 1, 1, unfined(reads::serve)),
                Pool.ARCHIVES,
                new Destination(far, 1, ARCHIVE_TURNS_AT_ONCE, 1, 1, unfined(reads.with(archives)::serve)),
                Pool.OLD_POSTS,
                new Destination(oldPosts, 1, OLD_POST_THREADS / 2, 1, 1, unfined(reads.with(archives)::serve)));
    }

    private static Function<List<Ticket>, CompletableFuture<Long>> unfined(Consumer<List<Ticket>> serve) {
        return turn -> {
            serve.accept(turn);
            return CompletableFuture.completedFuture(0L);
        };
    }

    public DoorLoop firstLoop() {
        return firstLoop;
    }

    /** For each further I/O thread. */
    public DoorLoop newLoop(IoThread io) {
        return new DoorLoop(io, copyLogBytes, host.dice().nextLong());
    }

    /** On the first I/O thread. */
    public Caller newCaller(InetAddress from, ClientWire wire) {
        return newCaller(firstLoop, from, wire);
    }

    /** On that loop's thread. */
    public Caller newCaller(DoorLoop loop, InetAddress from, ClientWire wire) {
        return new Caller(this, loop, wire, limiter.sourceAt(from, loop.thread));
    }

    /**
     * Notes a retry, before anything is shed or queued, so that every one counts.
     *
     * @param doorMillis how long the sender's own first attempts wait here. It can make that as long as it likes, but only for itself
     */
    boolean isOverdue(Request.Submit retry, long sender, long doorMillis) {
        var policy = host.admission().waitingAtLeast(doorMillis);
        synchronized (repeatLog) {
            return repeatLog.isOverdue(retry.action(), sender, clock.nowMillis(), policy);
        }
    }

    void read(List<Ticket> turn) {
        if (!turn.isEmpty()) {
            reads.serve(relay.take(turn, request -> !(request instanceof Request.Submit)));
        }
    }

    /** Call it with every block that the ledger certifies, in order. It returns at once. */
    public void certified(Receipts receipts) {
        deskThread.execute(() -> {
            desk.hand(receipts);
            heldReads.release();
        });
    }

    /** On the first I/O thread: requests that a lagging peer has sent with {@link Host#tell}, after their first byte. */
    public void relayedRequests(int peer, Decoder in) {
        relayServer.receive(peer, in);
    }

    /** On any thread: the same for the answers to this node's. */
    public void relayedAnswers(int peer, Decoder in) {
        relay.receive(peer, in);
    }

    /** On the desk's thread, once in each {@link #REVIEW_INTERVAL}. */
    public void review() {
        uplink.review();
        desk.review();
        heldReads.review(clock.nowNanos());
        relay.review();
    }

    /** On the desk's thread, ten times a second. */
    public void hedge() {
        if (relay.isOutrun()) {
            desk.hedge(relay);
            heldReads.hedge(relay);
        }
    }

    public Permissions permissions() {
        return permissions;
    }

    public ApiMetrics metrics() {
        return metrics;
    }

    public ClientUplink uplink() {
        return uplink;
    }

    public EpochEdits rosters() {
        return rosters;
    }

    public ArchiveSource archives() {
        return archives;
    }

    /** For work that is no request. */
    public FairScheduler turnsOn(Pool pool) {
        return Objects.requireNonNull(pools.get(pool)).scheduler();
    }

    /** An account is in memory, but for the roles of a member of many spaces. */
    boolean readsATree(Request request) {
        return request instanceof Request.Read(Query.OfAccount(long account), long _) && ledger.hasMoreRoles(account);
    }
}
