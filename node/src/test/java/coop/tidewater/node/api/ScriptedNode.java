package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.client.LedgerException;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.archive.HistoryCopy;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.history.SealedHistory;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Store;
import coop.tidewater.node.api.privacy.Privacy;
import coop.tidewater.node.api.request.DoorClock;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeConfig;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.NodeStatus;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.replica.host.AdmissionPolicy;
import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.Submission;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A real ledger behind a real API, in which the test does the ordering and holds all four seats' keys. */
final class ScriptedNode implements Host, AutoCloseable {
    static final long BALANCE = 1_000_000_000;
    static final long SQUARE = 0;
    static final SigningKey KEY = SigningKey.fromSeed(new byte[32]);
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    static final long MEMORY_BYTES = 32 << 20;
    static final int CONNECTIONS = 512;
    static final long UPLINK_BYTES_PER_SECOND = 25_000_000;

    final Ledger ledger;
    final Hash network;
    final ApiServer api;
    final BlockingQueue<Item> submitted = new LinkedBlockingQueue<>();
    final BlockingQueue<Item> settled = new LinkedBlockingQueue<>();
    volatile AdmissionPolicy admission = AdmissionPolicy.OPEN;
    volatile NodeStatus.Phase phase = NodeStatus.Phase.SERVING;
    volatile boolean full;
    volatile Optional<SealedHistory> sealed = Optional.empty();
    volatile List<Integer> peersAhead = List.of();
    volatile List<Integer> relays = List.of();
    volatile Consumer<byte[]> link = _ -> {};
    volatile Executor signatures;
    volatile DoorClock clock = Host.super.clock();
    volatile long ioThreadId;
    long timeMillis = 1000;

    private final int members;
    private final List<ApiServer> otherDoors = new CopyOnWriteArrayList<>();
    private final ExecutorService pool = Executors.newFixedThreadPool(4, new DefaultThreadFactory("signatures"));
    private final Map<Long, Long> nextNumbers = new HashMap<>();

    ScriptedNode() throws IOException {
        this(8);
    }

    ScriptedNode(int members) throws IOException {
        this(
                members,
                Optional.empty(),
                new ApiBudget(MEMORY_BYTES, CONNECTIONS, UPLINK_BYTES_PER_SECOND, () -> 0, () -> false));
    }

    /** All members have the same key, which the ledger allows. */
    ScriptedNode(int members, Optional<NodeConfig.Tls> tls, ApiBudget budget) throws IOException {
        this(members, tls, budget, Cadence.STANDARD, Ledger.KEEP_ALL_HISTORY);
    }

    /** It drops all that is released, as soon as it may. */
    static ScriptedNode keepingLittle() throws IOException {
        return new ScriptedNode(8, Optional.empty(), ApiBudget.withAnyUplink(), new Cadence(1, 1, 1, 1), 0);
    }

    /** The same, and it was founded with so many posts. */
    static ScriptedNode keepingLittleOf(int posts) throws IOException {
        return new ScriptedNode(
                Version.newest(),
                8,
                posts,
                Optional.empty(),
                ApiBudget.withAnyUplink(),
                new Cadence(1, 1, 1, 1),
                0,
                new MemoryStore(),
                Runnable::run);
    }

    private ScriptedNode(
            int members, Optional<NodeConfig.Tls> tls, ApiBudget budget, Cadence cadence, long historyBytes)
            throws IOException {
        this(members, tls, budget, cadence, historyBytes, new MemoryStore(), Runnable::run);
    }

    ScriptedNode(
            int members,
            Optional<NodeConfig.Tls> tls,
            ApiBudget budget,
            Cadence cadence,
            long historyBytes,
            Store store,
            Executor diskThread)
            throws IOException {
        this(Version.newest(), members, 1, tls, budget, cadence, historyBytes, store, diskThread);
    }

    static ScriptedNode inVersion(int version) throws IOException {
        return new ScriptedNode(
                version,
                8,
                1,
                Optional.empty(),
                ApiBudget.withAnyUplink(),
                Cadence.STANDARD,
                Ledger.KEEP_ALL_HISTORY,
                new MemoryStore(),
                Runnable::run);
    }

    private ScriptedNode(
            int version,
            int members,
            int posts,
            Optional<NodeConfig.Tls> tls,
            ApiBudget budget,
            Cadence cadence,
            long historyBytes,
            Store store,
            Executor diskThread)
            throws IOException {
        this.signatures = pool;
        this.members = members;
        try (Founding founding = Founding.inStore(store, timeMillis)) {
            IntStream.range(0, members).forEach(_ -> founding.addAccount(Account.member(KEY.publicKey(), 0, BALANCE)));
            founding.grant(0, founding.addSpace("square", true), Role.ADMIN);
            IntStream.range(0, posts).forEach(_ -> founding.addPost(SQUARE, 0, "first".getBytes(UTF_8)));
            var roster = new Roster(
                    0,
                    version,
                    IntStream.range(0, 4).mapToObj(id -> candidate(id).seat()).toList());
            ledger = Ledger.open(
                    founding.finish("test", roster, Genesis.Discipline.STANDARD),
                    store,
                    diskThread,
                    cadence,
                    historyBytes);
        }
        network = ledger.genesis().hash();
        api = ApiServer.start(
                ANY_PORT,
                tls,
                Privacy.OPEN,
                budget,
                ledger,
                this,
                task -> signatures.execute(task),
                new PrometheusRegistry());
    }

    /** Another door to the same ledger. It is closed with the first. */
    ApiServer alsoServe(Privacy privacy) throws IOException {
        return alsoServe(privacy, Optional.empty());
    }

    ApiServer alsoServe(Privacy privacy, Optional<NodeConfig.Tls> tls) throws IOException {
        otherDoors.add(ApiServer.start(
                ANY_PORT, tls, privacy, ApiBudget.withAnyUplink(), ledger, this, pool, new PrometheusRegistry()));
        return otherDoors.getLast();
    }

    static NodeKeys keysOf(int id) {
        return NodeKeys.fromPhrase("node " + id);
    }

    static SigningKey operatorKey(int id) {
        return NodeKeys.fromPhrase("operator " + id).nodeKey();
    }

    static Candidate candidate(int id) {
        Seat seat = keysOf(id).seat(id, operatorKey(id).publicKey(), Address.loopback(id + 1));
        return new Candidate(seat, keysOf(id).blockKey().provePossession());
    }

    Action sign(long signer, Operation operation) {
        return sign(history(), signer, operation);
    }

    Action sign(HistoryId history, long signer, Operation operation) {
        SigningKey key = signer < members ? KEY : operatorKey((int) signer - members);
        return Action.sign(
                network,
                history,
                signer,
                key,
                nextNumbers.merge(signer, 1L, Long::sum) - 1,
                Action.NO_EXPIRY,
                operation);
    }

    HistoryId history() {
        return ledger.committee().histories().current();
    }

    /** The seats have then sealed as much. */
    Operation attestation(Reach held) {
        sealWithoutShards(held);
        return new Operation.Attest(ledger.committee().id(), held);
    }

    /** All seats say that they hold all history so far, and none does. So what the node then drops, it must read from an archive. */
    void sealWithoutShards(Reach reach) {
        var state = new LedgerView(ledger);
        while (!state.periods().sealing().open().isEmpty()
                || state.periods().sealing().cut().last().linesThrough() < reach.height()
                || !state.periods().sealing().cut().last().through().covers(reach)) {
            List<Hold> holds = state.periods().sealing().open().stream()
                    .flatMap(period -> ledger.roster().seats().stream()
                            .map(seat -> new Hold(
                                    seat.id(),
                                    period,
                                    state.periods()
                                            .get(period)
                                            .open()
                                            .orElseThrow()
                                            .height(),
                                    new Hold.Claim(Hash.ZERO, ledger.roster().size(), 0, Ranges.NONE, false))))
                    .toList();
            order(new CheckedEvent(Hash.ZERO, ledger.roster().epoch(), 0, List.of(), List.of(), holds));
        }
    }

    Action payment(long signer) {
        return sign(signer, new Operation.Transfer(1, 1));
    }

    /** Waits for that many actions from clients, and makes a block of them. */
    Receipts orderSubmitted(int count) throws InterruptedException {
        var actions = new ArrayList<Action>();
        while (actions.size() < count) {
            actions.add(Action.of(submitted.take().bytes()));
        }
        return order(actions);
    }

    Receipts order(List<Action> actions) {
        return order(new CheckedEvent(Hash.ZERO, ledger.roster().epoch(), actions, List.of()));
    }

    Receipts order(CheckedEvent event) {
        Roster roster = ledger.roster();
        BlockHeader header = ledger.apply(roster.epoch(), ledger.applied().nextRound(), timeMillis, List.of(event))
                .orElseThrow()
                .header();
        Receipts receipts = ledger.certify(signed(header, roster.supermajority()));
        api.certified(receipts);
        otherDoors.forEach(door -> door.certified(receipts));
        return receipts;
    }

    CertifiedHeader signed(BlockHeader header, int signerCount) {
        Committee committee = ledger.lineage().upTo(header.epoch()).newest();
        var signers = new BitSet();
        signers.set(0, signerCount);
        List<BlsSignature> shares = signers.stream()
                .mapToObj(id -> keysOf(id).blockKey().sign(committee.shareMessage(header)))
                .toList();
        return new CertifiedHeader(
                header, new Certificate(signers, Bls.aggregate(shares).orElseThrow()));
    }

    /** Ends the epoch. */
    void admitAnotherSeat() {
        endEpochBy(new Change.Admit(candidate(ledger.roster().size())));
    }

    void endEpochBy(Change change) {
        long proposal = ledger.governance().proposalCount();
        var actions = new ArrayList<>(List.of(sign(members, new Operation.Propose(change))));
        IntStream.range(1, 4).forEach(id -> actions.add(sign(members + id, new Operation.Approve(proposal, change))));
        actions.add(sign(members, new Operation.Enact(proposal, change)));
        assertThat(order(actions).block().header().endsEpoch()).isTrue();
    }

    @Override
    public NodeStatus status() {
        return new NodeStatus(0, phase, "", 3, 4, 0, 0);
    }

    @Override
    public Optional<Response> release(Response response) {
        ioThreadId = Thread.currentThread().threadId();
        return Optional.of(response);
    }

    @Override
    public DoorClock clock() {
        return clock;
    }

    @Override
    public AdmissionPolicy admission() {
        return admission;
    }

    @Override
    public void submit(List<IncomingAction> actions, BiConsumer<IncomingAction, Submission> refused) {
        if (full) {
            actions.forEach(action -> refused.accept(action, Submission.OVERLOADED));
        } else {
            actions.forEach(action -> submitted.add(action.item()));
        }
    }

    @Override
    public ArchiveSource oldHistory(ArchiveSource archives, LongConsumer onRead) {
        Supplier<ArchiveSource> now =
                () -> sealed.map(seats -> seats.before(archives)).orElse(archives);
        return new ArchiveSource() {
            @Override
            public <T> T fromAny(String what, Function<HistoryCopy, T> readAndVerify) {
                return now.get().fromAny(what, readAndVerify);
            }

            @Override
            public Optional<Response.Entry> entryAt(long position) {
                return now.get().entryAt(position);
            }
        };
    }

    @Override
    public List<Integer> relays() {
        return relays;
    }

    @Override
    public List<Integer> peersAhead() {
        return peersAhead;
    }

    @Override
    public void tell(int peer, byte[] message) {
        link.accept(message);
    }

    @Override
    public void settle(List<Item> actions) {
        settled.addAll(actions);
    }

    /** No graph is behind this node, so it shows one round with one witness. */
    @Override
    public CompletableFuture<GraphSnapshot> graphSnapshot() {
        var graph = new Hashgraph(
                ledger.roster().size(), Rules.standard(ledger.roster().size()).under(ledger.roster()));
        graph.add(Event.create(
                network,
                EpochId.first(network),
                new Slot(0, 0, 0),
                List.of(),
                0,
                Payload.EMPTY,
                hash -> KEY.sign(hash.bytes())));
        return CompletableFuture.completedFuture(GraphSnapshot.of(graph, ledger.roster(), _ -> true));
    }

    @Override
    public List<String> otherNodes() {
        return List.of("https://ledger.example.coop");
    }

    static LedgerException failureOf(CompletableFuture<?> future) {
        Throwable failure = future.handle((_, thrown) -> thrown).join();
        assertThat(failure).as("the failure").isNotNull();
        return (LedgerException) (failure instanceof CompletionException ? failure.getCause() : failure);
    }

    @Override
    public void close() {
        api.close();
        otherDoors.forEach(ApiServer::close);
        pool.close();
        long failedActions = ledger.failedActions();
        ledger.close();
        assertThat(failedActions).as("actions whose rules threw").isZero();
    }
}
