package coop.tidewater.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.lab.sim.store.ShardDisk;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.history.DirectSeats;
import coop.tidewater.ledger.history.SealedHistory;
import coop.tidewater.ledger.history.Seats;
import coop.tidewater.ledger.history.ShardQuestion;
import coop.tidewater.ledger.history.ShardShelf;
import coop.tidewater.ledger.history.Stripes;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.node.signatures.KeySigner;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Period;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.StateProof;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.replica.history.HistoryEffects;
import coop.tidewater.replica.history.HistoryHealth;
import coop.tidewater.replica.history.OfflinePruning;
import coop.tidewater.replica.history.Reconciler;
import coop.tidewater.replica.host.Clock;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Signer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Real ledgers and reconcilers, for which the test does the ordering. So it is quick at a hundred seats, and can go back for a rescue. */
final class ShardedNetwork {
    static final int MEMBERS = 12;

    final class Peer implements HistoryEffects {
        final Seat seat;
        MemoryStore store;
        ShardDisk shards = new ShardDisk();
        Ledger ledger;
        Reconciler reconciler;
        HistoryHealth health = HistoryHealth.UNKNOWN;
        /** It follows the blocks, and does nothing else. */
        boolean isSilent;
        /** It says that it holds its shards, and forges every answer. */
        boolean lies;

        /** What the answer to each of its questions waits for. */
        Function<ShardQuestion, CompletableFuture<?>> delay = _ -> CompletableFuture.completedFuture(true);

        long bytesFetched;

        Peer(Seat seat, MemoryStore store) {
            this.seat = seat;
            start(store);
        }

        /** As on a full disk, so it prunes first. */
        void start(MemoryStore from) {
            store = from;
            Ledger stopped = open();
            if (stopped.hasState()) {
                OfflinePruning.prune(seat.id(), new LedgerView(stopped), new ShardShelf(shards));
            }
            ledger = open();
            var signatures = new SignatureChecks(genesis.hash(), signerOf(seat));
            reconciler = new Reconciler(
                    seat.id(),
                    new LedgerView(ledger),
                    new ShardShelf(shards),
                    signatures,
                    this,
                    clock,
                    random.nextLong());
            health = HistoryHealth.UNKNOWN;
        }

        private Ledger open() {
            return Ledger.open(
                    genesis, store, Runnable::run, new Cadence(4, 1 + seat.id() % 5, 1 << 17, 64 << 20), historyBytes);
        }

        /** By a snapshot, and then all that is not released. */
        void catchUpWith(Ledger donor) {
            catchUpWith(donor, true);
        }

        void catchUpWith(Ledger donor, boolean givesLines) {
            ledger.restore(donor.snapshots().getFirst(), donor.epochChanges(0, Integer.MAX_VALUE));
            do {
                Shortfall lacking = ledger.takeShortfall();
                Stream.concat(lacking.urgent().stream(), lacking.pieces().stream())
                        .forEach(id -> ledger.take(id, donor.piece(id).orElseThrow()));
                if (!ledger.isRestoring() && ledger.canApply()) {
                    for (Block block : donor.blocks(ledger.applied().height() + 1, Long.MAX_VALUE)) {
                        ledger.replay(block);
                        ledger.certify(block.certified());
                    }
                    ledger.arrears()
                            .gap()
                            .ifPresent(gap -> ledger.checkSkipped(
                                            donor.blocks(gap.firstHeight(), 0).getFirst())
                                    .keep());
                    ledger.arrears()
                            .lines()
                            .filter(_ -> givesLines)
                            .ifPresent(lines -> ledger.checkChains(
                                            lines.firstHeight(),
                                            lines.lastHeight(),
                                            donor.chainsBefore(lines.firstHeight(), lines.lastHeight())
                                                    .orElseThrow())
                                    .keep());
                }
            } while (ledger.arrears().lacksPosts()
                    || ledger.arrears().gap().isPresent()
                    || (givesLines && ledger.arrears().lines().isPresent()));
        }

        @Override
        public Seats seats() {
            return new DirectSeats((id, question) -> Optional.ofNullable(peers.get(id))
                    .filter(other -> !other.isSilent)
                    .map(other -> other.answer(question).whenComplete((bytes, _) -> bytesFetched += bytes.length))
                    .map(answer -> delay.apply(question).thenCompose(_ -> answer)));
        }

        Stripes stripes() {
            return new Stripes(
                    seat.id(), new ShardShelf(shards), seats(), Seats.Urgency.READ, new LedgerView(ledger), _ -> true);
        }

        /** As its members read it. */
        SealedHistory history() {
            return new SealedHistory(stripes(), _ -> {});
        }

        private CompletableFuture<byte[]> answer(ShardQuestion question) {
            questions++;
            return (question instanceof ShardQuestion.Rebuilt wanted
                            ? reconciler.rebuild(wanted)
                            : CompletableFuture.completedFuture(reconciler.answerFromShelf(question)))
                    .thenApply(bytes -> {
                        if (lies && bytes.length > 0) {
                            bytes[random.nextInt(bytes.length)] ^= 1;
                        }
                        return bytes;
                    });
        }

        @Override
        public void say(Hold hold) {
            said.add(hold);
        }

        @Override
        public <T> CompletableFuture<T> work(boolean readsArchives, Supplier<T> work) {
            return CompletableFuture.supplyAsync(work, Runnable::run);
        }

        @Override
        public void rest() {}

        @Override
        public ArchiveSource archives() {
            return archives;
        }

        @Override
        public void note(Happening what, long period, String detail) {
            happened.add(what);
            if (what == Happening.FAILING) {
                lastFailure = "seat " + seat.id() + ", period " + period + ": " + detail;
            }
        }
    }

    final SortedMap<Integer, Peer> peers = new TreeMap<>();
    final Set<HistoryEffects.Happening> happened = new TreeSet<>();
    final List<Block> blocks = new ArrayList<>();
    final List<Hold> said = new ArrayList<>();
    final SplittableRandom random;
    ArchiveSource archives = ArchiveSource.NONE;
    long nowMillis = 1;
    long questions;
    boolean dropsHolds;
    /** As after most clocks have been ahead. */
    boolean isTimeStill;
    /** For each seat from its next start. */
    long historyBytes;

    private final Genesis genesis;
    private final List<NodeKeys> realKeys;

    private final Map<Long, Long> numbers = new HashMap<>();
    private final Clock clock = new Clock() {
        @Override
        public long nowMillis() {
            return nowMillis;
        }

        @Override
        public long wallMillis() {
            return InitialState.FOUNDED_MILLIS + nowMillis;
        }
    };
    private String lastFailure = "";
    private int nextSeat;

    ShardedNetwork(int seats, long seed) {
        this(seats, seed, 0);
    }

    ShardedNetwork(int seats, long seed, long historyBytes) {
        this(seats, seed, historyBytes, false);
    }

    /** @param hasRealCertificates a ledger takes a block from the shards only with one of those */
    ShardedNetwork(int seats, long seed, long historyBytes, boolean hasRealCertificates) {
        this.realKeys = Stream.generate(NodeKeys::generate)
                .limit(hasRealCertificates ? seats : 0)
                .toList();
        this.random = new SplittableRandom(seed);
        this.historyBytes = historyBytes;
        this.nextSeat = seats;
        var store = new MemoryStore();
        var roster =
                new Roster(0, IntStream.range(0, seats).mapToObj(this::founder).toList());
        try (Founding founding = Founding.inStore(store, InitialState.FOUNDED_MILLIS)) {
            long square = founding.addSpace("square", true);
            for (int member = 0; member < MEMBERS; member++) {
                founding.grant(
                        founding.addAccount(Account.member(StandInSigner.keyOf(member), member % 4, 1_000_000)),
                        square,
                        Role.ADMIN);
            }
            genesis = founding.finish("sharded", roster, Genesis.Discipline.STANDARD);
        }
        roster.seats().forEach(seat -> peers.put(seat.id(), new Peer(seat, store.copy())));
    }

    private Seat founder(int id) {
        Seat seat = StandInSigner.seatOf(id);
        return realKeys.isEmpty()
                ? seat
                : new Seat(
                        id,
                        seat.nodeKey(),
                        realKeys.get(id).blockKey().publicKey(),
                        seat.operatorKey(),
                        seat.address());
    }

    private Signer signerOf(Seat seat) {
        return realKeys.isEmpty() ? new StandInSigner(seat) : new KeySigner(realKeys.get(seat.id()));
    }

    Ledger ledger() {
        return peers.firstEntry().getValue().ledger;
    }

    Periods periods() {
        return new LedgerView(ledger()).periods();
    }

    static byte[] textOf(long post) {
        return ("<the text of post " + post + ">").getBytes(StandardCharsets.ISO_8859_1);
    }

    Action sign(long member, Operation operation) {
        return sign(member, StandInSigner.keyOf(member), operation);
    }

    private Action sign(long account, PublicKey key, Operation operation) {
        return StandInSigner.sign(
                genesis.hash(),
                ledger().committee().histories().current(),
                account,
                key,
                numbers.merge(account, 1L, Long::sum) - 1,
                operation);
    }

    long posts() {
        return ledger().read(new Query.OfGovernance()).proof().summary().posts().count();
    }

    /** A block with so many posts, and twice as many payments. */
    void act(int posts) {
        long first = posts();
        var actions = new ArrayList<Action>();
        for (long post = first; post < first + posts; post++) {
            actions.add(sign(post % MEMBERS, Operation.Publish.of(0, textOf(post))));
            actions.add(sign(random.nextInt(MEMBERS), new Operation.Transfer(0, 1)));
            actions.add(sign(random.nextInt(MEMBERS), new Operation.Transfer(random.nextInt(MEMBERS), 1)));
        }
        order(actions);
        assertThat(posts()).isEqualTo(first + posts);
    }

    void erase(long post) {
        order(List.of(erasureOf(post)));
    }

    Action erasureOf(long post) {
        StateProof proof = ledger().read(
                        new Query.OfPostRecord(post), audit(peers.keySet()).before(archives))
                .proof();
        return sign(0, Operation.Erase.of(post, proof));
    }

    Verdict vote(Change change) {
        Governance governance = ledger().governance();
        var actions = new ArrayList<Action>();
        BiConsumer<Seat, Operation> act = (seat, operation) ->
                actions.add(sign(governance.operatorAccount(seat.id()).orElseThrow(), seat.operatorKey(), operation));
        act.accept(governance.roster().seat(0), new Operation.Propose(change));
        governance
                .roster()
                .seats()
                .forEach(seat -> act.accept(seat, new Operation.Approve(governance.proposalCount(), change)));
        act.accept(governance.roster().seat(0), new Operation.Enact(governance.proposalCount(), change));
        order(actions);
        peers.keySet().removeIf(seat -> ledger().roster().creatorOf(seat) < 0);
        return BlockBody.of(blocks.getLast()).entries().getLast().outcome().verdict();
    }

    void admit() {
        admit(nextSeat);
    }

    void admit(int seat) {
        admit(seat, false);
    }

    /** Seats that have only just healed may have yet to say what they hold, and until then the ledger must refuse. */
    void admitAfterFaults(boolean mayHaveToWait) {
        admit(nextSeat, mayHaveToWait);
    }

    private void admit(int seat, boolean mayHaveToWait) {
        Candidate candidate = StandInSigner.newKeysFor(seat, nextSeat++);
        Verdict verdict = vote(new Change.Admit(candidate));
        if (mayHaveToWait && verdict == Verdict.TOO_MANY_SEATS) {
            Roster roster = ledger().roster();
            assertThat(LongStream.range(0, periods().sealing().periods())
                            .mapToObj(periods()::get)
                            .flatMap(period -> period.seal().stream()))
                    .as("a period that would have fewer honest holders than a new seal has")
                    .anyMatch(seal -> Period.seated(seal.holders(), roster) - Roster.tolerated(roster.size() + 1)
                            < Roster.supermajority(seal.claim().shards())
                                    - Roster.tolerated(seal.claim().shards()));
            settle();
            verdict = vote(new Change.Admit(candidate));
        }
        assertThat(verdict).isEqualTo(Verdict.DONE);
        var peer = new Peer(candidate.seat(), new MemoryStore());
        peer.catchUpWith(ledger());
        peers.put(seat, peer);
    }

    void replaceDisk(Peer peer) {
        Ledger donor = peers.values().stream()
                .filter(other -> !other.equals(peer))
                .findFirst()
                .orElseThrow()
                .ledger;
        peer.shards = new ShardDisk();
        peer.start(new MemoryStore());
        peer.catchUpWith(donor);
    }

    /** Of the ledgers. */
    Map<Integer, MemoryStore> backUp() {
        return peers.values().stream().collect(Collectors.toMap(peer -> peer.seat.id(), peer -> peer.store.copy()));
    }

    /** Gives up all blocks since the backup. The shards stay as they are. */
    void rescue(Map<Integer, MemoryStore> backup) {
        Hash nonce = Hash.of(new Encoder().varint(nowMillis));
        peers.values().forEach(peer -> peer.start(backup.get(peer.seat.id()).copy()));
        blocks.subList((int) ledger().applied().height(), blocks.size()).clear();
        said.clear();
        extend(ledger -> ledger.restart(nonce));
    }

    /** Makes a block with those, and with what the seats have said. Then they go on. */
    void order(List<Action> actions) {
        nowMillis += Reconciler.TICK_MILLIS;
        long epoch = ledger().roster().epoch();
        var event =
                new CheckedEvent(Hash.ZERO, epoch, 0, actions, List.of(), dropsHolds ? List.of() : List.copyOf(said));
        said.clear();
        long timeMillis = isTimeStill ? ledger().applied().timeMillis() : clock.wallMillis();
        extend(ledger -> ledger.apply(epoch, ledger.applied().nextRound(), timeMillis, List.of(event))
                .orElseThrow());
        peers.values().stream()
                .filter(peer -> !peer.isSilent)
                .forEach(peer -> peer.health = peer.reconciler.tick(true, false));
    }

    /** No two neighbours get the same certificate. */
    private void extend(Function<Ledger, Applied> step) {
        Committee committee = ledger().committee();
        Roster roster = committee.roster();
        for (Peer peer : peers.values()) {
            BlockHeader header = step.apply(peer.ledger).header();
            Hash message = committee.shareMessage(header);
            var signers = new BitSet();
            IntStream.range(0, roster.supermajority())
                    .forEach(next -> signers.set((peer.seat.id() + next) % roster.size()));
            List<BlsShare> shares = signers.stream()
                    .mapToObj(signer -> signerOf(roster.seat(signer)).signShare(message))
                    .toList();
            peer.ledger.certify(new CertifiedHeader(
                    header,
                    new Certificate(
                            signers, signerOf(peer.seat).aggregate(shares).orElseThrow())));
        }
        blocks.add(ledger().blocks(blocks.size() + 1L, 0).getFirst());
    }

    void runUntil(BooleanSupplier isDone) {
        for (int left = 2_000; !isDone.getAsBoolean(); left--) {
            assertThat(left)
                    .as(() -> lastFailure + "; "
                            + periods().sealing().open().stream()
                                    .map(periods()::get)
                                    .toList())
                    .isPositive();
            order(List.of(sign(left % MEMBERS, new Operation.Transfer(0, 1))));
        }
    }

    void run(int millis) {
        long endMillis = nowMillis + millis;
        runUntil(() -> nowMillis >= endMillis);
    }

    /** Until all history so far is sealed, without its erased texts, and every seat that works has its shards of that. */
    void settle() {
        long height = blocks.size();
        runUntil(() -> periods().withLinesOf(height).isPresent());
        long last = periods().withLinesOf(height).orElseThrow();
        runUntil(() -> LongStream.rangeClosed(0, last).allMatch(this::isSettled));
    }

    private boolean isSettled(long number) {
        Period period = periods().get(number);
        Roster roster = ledger().roster();
        return period.open().isEmpty()
                && period.dueMillis() == Period.NOT_DUE
                && period.seal()
                        .filter(seal -> Period.seated(seal.holders(), roster)
                                >= seal.claim().holdersNeededIn(roster))
                        .filter(seal -> peers.values().stream()
                                .allMatch(peer -> peer.isSilent
                                        || (peer.health.awaited().isEmpty()
                                                && hasOnly(
                                                        seal,
                                                        new ShardShelf(peer.shards)
                                                                .editionsNear(number)
                                                                .getOrDefault(number, Set.of())))))
                        .isPresent();
    }

    /** An edition that a rescue has given up stays until the next seal. */
    private boolean hasOnly(Period.Seal seal, Set<Hash> editions) {
        return editions.contains(seal.digest())
                && (editions.size() == 1 || seal.isOlderThanARescueOf(ledger().committee()));
    }

    SealedAudit audit(Collection<Integer> seats) {
        return new SealedAudit(
                signerOf(founder(0)),
                new LedgerView(ledger()),
                ledger()::read,
                height -> blocks.get((int) height - 1),
                seats.stream().collect(Collectors.toMap(seat -> seat, seat -> peers.get(seat).shards)));
    }

    /** Reads all that is sealed without as many seats as may be faulty: the silent and the lying, and then any. */
    void requireNothingLost() {
        var all = new ArrayList<>(peers.values());
        Collections.shuffle(all, random);
        audit(all.stream()
                        .sorted(Comparator.comparing(peer -> !peer.isSilent && !peer.lies))
                        .skip(ledger().roster().tolerated())
                        .map(peer -> peer.seat.id())
                        .toList())
                .run();
    }

    <T> T read(Query<T> query) {
        return ledger().read(query, audit(peers.keySet()).source()).open(query).orElseThrow();
    }

    /** Whether any seats together could still come by it, from any edition. */
    boolean isOnAnyShard(long post) {
        long period = periods().withPage(post / Post.PER_PAGE).orElseThrow();
        Hash sealed = periods().get(period).seal().orElseThrow().digest();
        return isInTheClearOnAnyShard(post)
                || audit(peers.keySet())
                        .source()
                        .fromAny("it", copy -> copy.post(post).body().length > 0)
                || peers.values().stream().anyMatch(peer -> {
                    ShardDisk swept = peer.shards.copy();
                    var shelf = new ShardShelf(swept);
                    shelf.keepOnly(
                            period,
                            List.of(shelf.head(period, sealed).orElseThrow().contents()));
                    return !swept.names().equals(peer.shards.names());
                });
    }

    boolean isInTheClearOnAnyShard(long post) {
        String text = new String(textOf(post), StandardCharsets.ISO_8859_1);
        return peers.values().stream()
                .flatMap(peer -> peer.shards.names().stream().flatMap(name -> peer.shards.get(name).stream()))
                .anyMatch(file -> new String(file, StandardCharsets.ISO_8859_1).contains(text));
    }
}
