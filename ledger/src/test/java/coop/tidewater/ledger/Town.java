package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.rules.BlockContext;
import coop.tidewater.ledger.rules.LedgerRules;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.VersionEnds;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.history.Hold;
import coop.tidewater.protocol.history.Periods;
import coop.tidewater.protocol.history.Sealing;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Ranges;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A small network's founding, and the means to make its actions, events and certificates. */
final class Town {
    static final long FOUNDED_MILLIS = 1_000_000;
    static final int MEMBERS = 12;
    static final int COOP = 7;
    static final long STEWARD = 0;
    static final long BALANCE = 100;
    /** Open, with two admins (1 and 2) and one member (3), who wrote all the founding posts. */
    static final long COMMONS = 0;

    static final int OLD_POSTS = 300;

    /** Certificates are checked before they reach a ledger, so any will do. */
    private static final Certificate CERTIFICATE =
            new Certificate(BitSet.valueOf(new byte[] {7}), BlsSignature.of(new byte[BlsSignature.BYTES]));

    private static final Map<String, SigningKey> KEYS = new ConcurrentHashMap<>();

    final MemoryStore founded = new MemoryStore();
    final Genesis genesis;
    boolean mayRulesThrow;
    private final Map<Long, Long> nextNumbers = new HashMap<>();
    private long timeMillis = FOUNDED_MILLIS;

    Town() {
        this(4, Genesis.Discipline.STANDARD);
    }

    Town(int seats, Genesis.Discipline discipline) {
        this.genesis = found(Founding.inStore(founded, FOUNDED_MILLIS), seats, discipline);
    }

    /** With this budget for the members' co-op. */
    Town(Budget budget) {
        Founding founding = Founding.inStore(founded, FOUNDED_MILLIS);
        founding.setBudget(COOP, budget);
        this.genesis = found(founding, 4, Genesis.Discipline.STANDARD);
    }

    /** One that is founded in that version of the protocol. One before the fourth runs its frozen rules, until it is {@linkplain #upgrade upgraded}. */
    static Town inVersion(int version) {
        return inVersion(version, (_, member) -> member);
    }

    /** @param past gives each member's record, by its number, what it is founded with */
    static Town inVersion(int version, BiFunction<Long, Account, Account> past) {
        return named(version < Version.FOURTH ? "Demo" : "town", version, past);
    }

    /** Even in an earlier version it is not as `commons up` founds one, so time that passes without blocks is a stall. */
    static Town real(int version) {
        return named("town", version, (_, member) -> member);
    }

    private static Town named(String name, int version, BiFunction<Long, Account, Account> past) {
        return new Town(founded -> {
            Founding founding = Founding.inStore(founded, FOUNDED_MILLIS);
            if (name.equals("Demo")) {
                founding.setLongestGap(Genesis.NO_LONGEST_GAP);
            }
            return found(founding, name, 4, Genesis.Discipline.STANDARD, OLD_POSTS, version, past);
        });
    }

    /** The same founding, for tests that {@linkplain #run run} for days or years. Three days take 13,000 blocks otherwise. */
    Town withLongestGap(Duration gap) {
        return new Town(store -> {
            var other = new Genesis(
                    genesis.name(),
                    genesis.roster(),
                    FOUNDED_MILLIS,
                    genesis.discipline(),
                    genesis.stateRoot(),
                    genesis.unit(),
                    gap.toMillis());
            long posts = Checkpoint.read(founded, genesis).postCount();
            Stream.of(Table.values()).forEach(table -> founded.scan(table, run -> store.write(List.of(run))));
            store.write(List.of(Checkpoint.founding(other, posts).toRun()));
            store.sync();
            return other;
        });
    }

    private Town(Function<MemoryStore, Genesis> founder) {
        this.genesis = founder.apply(founded);
    }

    Town(int oldPosts) {
        this.genesis = found(Founding.inStore(founded, FOUNDED_MILLIS), 4, Genesis.Discipline.STANDARD, oldPosts);
    }

    static Genesis found(Founding founding, int seats, Genesis.Discipline discipline) {
        return found(founding, seats, discipline, OLD_POSTS);
    }

    static Genesis found(Founding founding, int seats, Genesis.Discipline discipline, int oldPosts) {
        return found(founding, "town", seats, discipline, oldPosts, Version.newest(), (_, member) -> member);
    }

    private static Genesis found(
            Founding founding,
            String name,
            int seats,
            Genesis.Discipline discipline,
            int oldPosts,
            int version,
            BiFunction<Long, Account, Account> past) {
        try (founding) {
            founding.addAccount(Account.steward(keyOf(STEWARD).publicKey(), COOP, BALANCE));
            LongStream.range(1, MEMBERS)
                    .forEach(i ->
                            founding.addAccount(past.apply(i, Account.member(keyOf(i).publicKey(), COOP, BALANCE))));
            founding.addSpace("commons", true);
            founding.grant(1, COMMONS, Role.ADMIN);
            founding.grant(2, COMMONS, Role.ADMIN);
            founding.grant(3, COMMONS, Role.MEMBER);
            IntStream.range(0, oldPosts).forEach(i -> founding.addPost(COMMONS, 3, oldBody(i)));
            var roster = new Roster(
                    0,
                    version,
                    IntStream.range(0, seats)
                            .mapToObj(id -> candidate(id, "node").seat())
                            .toList());
            return founding.finish(name, roster, discipline);
        }
    }

    static byte[] oldBody(long post) {
        return ("old post " + post).getBytes(StandardCharsets.UTF_8);
    }

    static SigningKey key(String name) {
        return KEYS.computeIfAbsent(name, unknown -> SigningKey.fromSeed(seed(name)));
    }

    static SigningKey keyOf(long account) {
        return key("account " + account);
    }

    /** For tests of many, which skip the signatures. */
    static Operation enrolment(long recruit) {
        return new Operation.Enrol(new NewKey(recruitsKey(recruit), Signature.of(new byte[Signature.BYTES])));
    }

    static PublicKey recruitsKey(long recruit) {
        return PublicKey.of(seed("recruit " + recruit));
    }

    /** The founding operators' accounts follow the members'. */
    static long operator(int seat) {
        return MEMBERS + seat;
    }

    /** Another {@code generation} has other node keys, and the same operator. */
    static Candidate candidate(int id, String generation) {
        BlsSecretKey blockKey = blockKey(generation, id);
        var seat = new Seat(
                id,
                key(generation + id).publicKey(),
                blockKey.publicKey(),
                keyOf(operator(id)).publicKey(),
                "node" + id + ":1");
        return new Candidate(seat, blockKey.provePossession());
    }

    static BlsSecretKey blockKey(String generation, int id) {
        return BlsSecretKey.fromSeed(seed(generation + id));
    }

    private static byte[] seed(String name) {
        return Hash.of(name.getBytes(StandardCharsets.UTF_8)).bytes();
    }

    static CertifiedHeader certified(Applied applied) {
        return new CertifiedHeader(applied.header(), CERTIFICATE);
    }

    /** With a real certificate, by three of the four seats. */
    static CertifiedHeader signed(Committee committee, BlockHeader header) {
        List<BlsSignature> shares = IntStream.range(0, 3)
                .mapToObj(seat -> blockKey("node", seat).sign(committee.shareMessage(header)))
                .toList();
        return new CertifiedHeader(
                header,
                new Certificate(
                        BitSet.valueOf(new byte[] {7}), Bls.aggregate(shares).orElseThrow()));
    }

    static <T> Optional<T> read(Ledger ledger, Query<T> query) {
        var out = new Encoder();
        ledger.read(query).encode(out);
        return Decoder.whole(out.toBytes(), Answer::decode).open(query);
    }

    static Operation.Erase erasure(Ledger ledger, long post) {
        return Operation.Erase.of(
                post, ledger.read(new Query.OfPostRecord(post)).proof());
    }

    Ledger open() {
        return Ledger.open(genesis, founded.copy());
    }

    /** Without any block. If that is longer than the genesis allows it is a stall, in which no poll or delay runs. */
    void pass(long millis) {
        timeMillis += millis;
    }

    /** With as many empty blocks as it takes not to stall. */
    void run(Ledger ledger, long millis) {
        long untilMillis = timeMillis + millis;
        while (untilMillis - ledger.applied().timeMillis() > genesis.longestGapMillis()) {
            timeMillis = Math.max(timeMillis, ledger.applied().timeMillis() + genesis.longestGapMillis());
            ledger.certify(certified(apply(ledger, List.of())));
        }
        timeMillis = untilMillis;
    }

    long nowMillis() {
        return timeMillis;
    }

    long nextNumber(long signer) {
        return nextNumbers.merge(signer, 1L, Long::sum) - 1;
    }

    Action action(long signer, Operation operation) {
        return action(signer, keyOf(signer), operation);
    }

    Action action(long signer, SigningKey key, Operation operation) {
        return Action.sign(genesis.hash(), signer, key, nextNumber(signer), operation);
    }

    /** For the history that the ledger is in. The others are for the first. */
    Action actionIn(Ledger ledger, long signer, SigningKey key, Operation operation) {
        return Action.sign(
                genesis.hash(),
                ledger.committee().histories().current(),
                signer,
                key,
                nextNumber(signer),
                Action.NO_EXPIRY,
                operation);
    }

    /** For tests of many actions, which skip the signatures as a replay does. */
    Action unsigned(long signer, PublicKey key, long number, long expiryMillis, Operation operation) {
        return Action.create(
                genesis.hash(),
                signer,
                key,
                number,
                expiryMillis,
                operation,
                message -> Signature.of(new byte[Signature.BYTES]));
    }

    /** An event of a founding node. */
    Event event(Committee committee, int seat, long round, Item... items) {
        return event(committee, seat, key("node" + seat), round, items);
    }

    Event event(Committee committee, int seat, SigningKey nodeKey, long round, Item... items) {
        var slot = new Slot(committee.roster().creatorOf(seat), round, 0);
        return Event.create(
                genesis.hash(),
                committee.id(),
                slot,
                List.of(),
                timeMillis,
                Payload.of(List.of(items)),
                hash -> nodeKey.sign(hash.bytes()));
    }

    Applied apply(Ledger ledger, List<CheckedEvent> events) {
        BlockHeader last = ledger.applied();
        if (Version.isRetired(ledger.roster().version())) {
            // Version 1's rules are in another module. Today's convert its state, and count the vote for the move.
            return ledger.books()
                    .chain()
                    .begin(last.nextEpoch(), last.nextRound(), timeMillis, 0, events)
                    .orElseThrow()
                    .finish();
        }
        Applied applied = ledger.apply(last.nextEpoch(), last.nextRound(), timeMillis, events)
                .orElseThrow();
        checkThatNoRuleThrew(ledger);
        return applied;
    }

    /** The ledger goes on after that, but a test must not. */
    void checkThatNoRuleThrew(Ledger ledger) {
        if (!mayRulesThrow && ledger.failedActions() > 0) {
            throw new AssertionError("a rule has thrown the exception that is logged");
        }
    }

    Applied applyUnchecked(Ledger ledger, List<Action> actions) {
        return apply(ledger, List.of(new CheckedEvent(Hash.ZERO, ledger.roster().epoch(), actions, List.of())));
    }

    /** Orders the items in one event of this seat's node, and certifies the block. */
    Receipts order(Ledger ledger, int seat, Item... items) {
        Event event = event(ledger.committee(), seat, ledger.applied().nextRound(), items);
        return ledger.certify(certified(apply(ledger, List.of(CheckedEvent.of(event, ledger.committee())))));
    }

    Receipts order(Ledger ledger, Action... actions) {
        return order(ledger, 0, Arrays.stream(actions).map(Action::toItem).toArray(Item[]::new));
    }

    /** Has three of the four operators pass the change, and gives what came of enacting it. */
    Verdict vote(Ledger ledger, Change change) {
        Outcome proposed = perform(ledger, operator(0), new Operation.Propose(change));
        if (!proposed.succeeded()) {
            return proposed.verdict();
        }
        long proposal = proposed.created().orElseThrow();
        perform(ledger, operator(1), new Operation.Approve(proposal, change));
        perform(ledger, operator(2), new Operation.Approve(proposal, change));
        return perform(ledger, operator(0), new Operation.Enact(proposal, change))
                .verdict();
    }

    /** Votes for the newest version, and makes its first block. What follows runs under the live rules. */
    void upgrade(Ledger ledger) {
        assertThat(vote(ledger, new Change.Upgrade(Version.newest(), 0))).isEqualTo(Verdict.DONE);
        order(ledger);
    }

    /** Empty if it took no position. */
    Optional<Verdict> attempt(Ledger ledger, long signer, SigningKey key, Operation operation) {
        return outcomeOf(actionIn(ledger, signer, key, operation), ledger).map(Outcome::verdict);
    }

    /** Empty if it takes no position. The block after a stall has one all the same, which is not the action's. */
    Optional<Outcome> outcomeOf(Action action, Ledger ledger) {
        Receipts receipts = order(ledger, action);
        return receipts.size() > 0 && receipts.actionId(0).equals(action.id())
                ? Optional.of(receipts.outcome(0))
                : Optional.empty();
    }

    Outcome perform(Ledger ledger, long signer, Operation operation) {
        return outcomeOf(actionIn(ledger, signer, keyOf(signer), operation), ledger)
                .orElseThrow();
    }

    static <V> Map<Long, V> list(Ledger ledger, Sort<Long, V> sort, long owner) {
        return list(ledger, sort, owner, 0L);
    }

    /** It reads in small parts, so that their seams are tried. */
    static <K, V> Map<K, V> list(Ledger ledger, Sort<K, V> sort, long owner, K lowest) {
        var all = new LinkedHashMap<K, V>();
        for (Optional<K> next = Optional.of(lowest); next.isPresent(); ) {
            Entries.Range<K, V> part = read(ledger, new Query.OfEntries<>(sort, owner, next.get(), 7))
                    .orElseThrow();
            part.entries().forEach(entry -> all.put(entry.getKey(), entry.getValue()));
            next = part.next();
        }
        return all;
    }

    /** From then on, whatever more the account holds needs room in its co-op's budget. */
    void spendShare(Ledger ledger, long account) {
        for (long bytes = 0; bytes < Prices.SHARE_BYTES; bytes += Prices.SPACE_BYTES) {
            perform(ledger, account, new Operation.CreateSpace("", true));
        }
    }
    /** Makes blocks until that much is sealed, by holds of shards that do not exist. */
    void seal(Ledger ledger, Reach reach) {
        var state = new LedgerView(ledger);
        for (Sealing sealing = state.periods().sealing();
                !sealing.open().isEmpty()
                        || !new Reach(
                                        sealing.cut().last().linesThrough(),
                                        sealing.cut().last().through().pages())
                                .covers(reach);
                sealing = state.periods().sealing()) {
            List<Hold> holds = holdsOfAll(ledger);
            ledger.certify(certified(apply(
                    ledger,
                    List.of(new CheckedEvent(Hash.ZERO, ledger.roster().epoch(), 0, List.of(), List.of(), holds)))));
        }
    }

    /** Of every seat, for every open edition. */
    static List<Hold> holdsOfAll(Ledger ledger) {
        Periods periods = new LedgerView(ledger).periods();
        var claim = new Hold.Claim(Hash.ZERO, ledger.roster().size(), 0, Ranges.NONE, false);
        var holds = new ArrayList<Hold>();
        for (long period : periods.sealing().open()) {
            long edition = periods.get(period).open().orElseThrow().height();
            ledger.roster().seats().forEach(seat -> holds.add(new Hold(seat.id(), period, edition, claim)));
        }
        return holds;
    }

    /** The live rules by themselves, for a block at the present time. */
    LedgerRules rulesOver(Records records, long height) {
        return rulesOver(records, height, 0, nowMillis());
    }

    LedgerRules rulesOver(Records records, long height, long afterPosition, long afterMillis) {
        var last = new BlockHeader(
                height - 1,
                0,
                0,
                afterPosition,
                0,
                afterMillis,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Hash.ZERO,
                Optional.empty());
        return new LedgerRules(
                records,
                new BlockContext(
                        genesis,
                        Committee.of(genesis),
                        last,
                        nowMillis(),
                        VersionEnds.NONE,
                        genesis.roster().version()));
    }
}
