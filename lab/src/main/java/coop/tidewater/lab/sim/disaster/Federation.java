package coop.tidewater.lab.sim.disaster;

import coop.tidewater.lab.sim.time.Actor;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.sim.time.Scheduler;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.HistoryId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The machines of one run, the network between them, and its members and operators as clients. Time passes only in {@link #pass}. */
final class Federation implements AutoCloseable {
    private static final long FOUNDED_MILLIS = 1_800_000_000_000L;
    private static final long LOOK_MICROS = Micros.ofMillis(100);
    private static final long MEMBER = 0;
    static final long PAYEE = 1;
    private static final long FIRST_OPERATOR = 2;
    static final Query<?> OWN_ACCOUNT = new Query.OfAccount(MEMBER);
    private static final int LOOKS_PER_ACTION = 4;
    private static final Map<Integer, NodeKeys> KEYS = new ConcurrentHashMap<>();

    private final Scheduler scheduler = new Scheduler(LOOK_MICROS, 1);
    private final Actor actor = scheduler.newActor();
    private final SplittableRandom random;
    private final Story story;
    private final HistoryMonitor monitor;
    private final MemoryStore foundingState = new MemoryStore();

    private final Genesis genesis;
    private final Map<String, String> settings;
    private final List<Computer> computers = new ArrayList<>();
    private final Set<Computer> cutOff = new HashSet<>();
    private long lastNumber;
    private long heardPosition;
    private HistoryId heardHistory = HistoryId.FIRST;
    private boolean isIdle;

    /** Thrown to end a run in which a promise is broken. */
    static final class Broken extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    Federation(int founders, int version, SplittableRandom random, Consumer<String> listener) throws IOException {
        this(founders, version, random, listener, UnaryOperator.identity());
    }

    /** @param payee gives that account the record that it is founded with */
    Federation(
            int founders, int version, SplittableRandom random, Consumer<String> listener, UnaryOperator<Account> payee)
            throws IOException {
        this.random = random;
        story = new Story(actor::nowMicros, listener);
        monitor = new HistoryMonitor(2 * (founders + 1) / 3 + 1, story);
        settings = Map.of("snapshot-blocks", String.valueOf(1 << random.nextInt(3, 8)));
        try (Founding founding = Founding.inStore(foundingState, FOUNDED_MILLIS)) {
            founding.addAccount(Account.member(keyOf(MEMBER).publicKey(), 1, 1_000_000));
            founding.addAccount(payee.apply(Account.member(keyOf(PAYEE).publicKey(), 1, 0)));
            founding.addSpace("general", true);
            var roster = new Roster(
                    0,
                    version,
                    IntStream.range(0, founders).mapToObj(Federation::seatOf).toList());
            genesis = founding.finish("simulated", roster, Genesis.Discipline.STANDARD);
        }
        while (computers.size() < founders) {
            addComputer();
        }
    }

    static NodeKeys keysOf(int id) {
        return KEYS.computeIfAbsent(id, _ -> NodeKeys.fromPhrase("node " + id));
    }

    private static SigningKey keyOf(long account) {
        return keysOf(-1 - (int) account).nodeKey();
    }

    static Seat seatOf(int id) {
        return keysOf(id).seat(id, keyOf(FIRST_OPERATOR + id).publicKey(), Computer.addressOf(id));
    }

    static Change admissionOf(int id) {
        return new Change.Admit(new Candidate(seatOf(id), keysOf(id).blockKey().provePossession()));
    }

    /** It is not started, and has no seat unless it is a founder's. */
    Computer addComputer() throws IOException {
        int id = computers.size();
        computers.add(new Computer(this, id, keysOf(id), settings, random.split()));
        return computers.getLast();
    }

    void later(long micros, Runnable task) {
        actor.at(nowMicros() + micros, task);
    }

    void pass(long millis) {
        passUntil(millis, () -> false);
    }

    /** Says whether it came to that within the time. */
    boolean passUntil(long millis, BooleanSupplier isDone) {
        for (long endMicros = nowMicros() + Micros.ofMillis(millis); !isDone.getAsBoolean(); ) {
            if (nowMicros() >= endMicros) {
                return false;
            }
            tendLinks();
            act();
            scheduler.runUntil(Math.min(endMicros, nowMicros() + LOOK_MICROS));
            if (!monitor.findings().violations().isEmpty()) {
                throw new Broken();
            }
        }
        return true;
    }

    private void tendLinks() {
        for (Computer one : computers) {
            for (Computer other : computers) {
                if (!one.equals(other)
                        && one.running().isPresent()
                        && other.running().isPresent()) {
                    one.running()
                            .get()
                            .setLinked(other.running().get(), cutOff.contains(one) == cutOff.contains(other));
                }
            }
        }
    }

    /** While so, members do nothing unasked, and blocks are empty. */
    void setIdle(boolean isIdle) {
        this.isIdle = isIdle;
    }

    private void act() {
        if (!isIdle && random.nextInt(LOOKS_PER_ACTION) == 0) {
            submit(sign(
                    MEMBER,
                    random.nextBoolean()
                            ? new Operation.Transfer(PAYEE, 1)
                            : Operation.Publish.unsalted(0, ("post " + lastNumber).getBytes(StandardCharsets.UTF_8))));
        }
    }

    Pass membersPassFor(String address) {
        return Pass.sign(genesis.hash(), address, MEMBER, keyOf(MEMBER), Long.MAX_VALUE);
    }

    void heard(Computer from, BlockHeader block) {
        monitor.gives(from, block);
        heardPosition = block.position();
    }

    private Action sign(long account, Operation operation) {
        return Action.sign(
                genesis.hash(), history(), account, keyOf(account), ++lastNumber, Action.NO_EXPIRY, operation);
    }

    /** As clients have last heard it. */
    private HistoryId history() {
        if (!serving().isEmpty()) {
            heardHistory = committee().histories().current();
        }
        return heardHistory;
    }

    /** The reads go to any node, even one that is behind. */
    private void submit(Action action) {
        anyOf(serving()).ifPresent(node -> node.ask(new Request.Submit(action.toItem())));
        anyOf(running().toList()).ifPresent(node -> {
            node.ask(new Request.Read(OWN_ACCOUNT, heardPosition));
            node.ask(new Request.Read(new Query.OfAccount(PAYEE), heardPosition));
        });
    }

    private <T> Optional<T> anyOf(List<T> all) {
        return all.isEmpty() ? Optional.empty() : Optional.of(all.get(random.nextInt(all.size())));
    }

    private Stream<SimulatedConnections> running() {
        return computers.stream().flatMap(computer -> computer.running().stream());
    }

    private List<SimulatedConnections> serving() {
        return running().filter(running -> running.node().status().isServing()).toList();
    }

    /** Tries a node each second. A client that hears of a rescue must sign again, since that has made its action expire. */
    Optional<Receipt> perform(long account, Operation operation, int seconds) {
        var signed = new LinkedHashMap<HistoryId, Action>();
        Supplier<Optional<Receipt>> receipt = () -> serving().stream()
                .flatMap(running -> signed.values().stream()
                        .flatMap(action -> running.node().ledger().receipt(action.id()).stream()))
                .findFirst();
        for (int second = 0; second < seconds && receipt.get().isEmpty(); second++) {
            submit(signed.computeIfAbsent(history(), _ -> sign(account, operation)));
            passUntil(1_000, () -> receipt.get().isPresent());
        }
        return receipt.get();
    }

    boolean givesAReceiptWithin(int seconds) {
        return perform(MEMBER, new Operation.Transfer(PAYEE, 1), seconds).isPresent();
    }

    /** The founders vote for it. Says whether they saw it enacted. */
    boolean enact(Change change) {
        OptionalLong proposal = perform(FIRST_OPERATOR, new Operation.Propose(change), 5)
                .map(receipt -> receipt.outcome().created())
                .orElse(OptionalLong.empty());
        if (proposal.isEmpty()) {
            return false;
        }
        for (Seat seat : genesis.roster().seats()) {
            submit(sign(FIRST_OPERATOR + seat.id(), new Operation.Approve(proposal.getAsLong(), change)));
        }
        return givesAReceiptWithin(5)
                && perform(FIRST_OPERATOR, new Operation.Enact(proposal.getAsLong(), change), 5)
                        .filter(receipt -> receipt.outcome().succeeded())
                        .isPresent();
    }

    /** By the node that answers from the highest block. */
    Roster roster() {
        return committee().roster();
    }

    private Committee committee() {
        return serving().stream()
                .map(running -> running.node().ledger())
                .max(Comparator.comparingLong(
                        ledger -> ledger.certified().header().height()))
                .orElseThrow()
                .lineage()
                .newest();
    }

    /** These reach only each other. */
    Set<Computer> cutOff() {
        return cutOff;
    }

    List<Computer> computers() {
        return computers;
    }

    MemoryStore foundingState() {
        return foundingState;
    }

    Genesis genesis() {
        return genesis;
    }

    HistoryMonitor monitor() {
        return monitor;
    }

    Story story() {
        return story;
    }

    long nowMicros() {
        return actor.nowMicros();
    }

    @Override
    public void close() {
        computers.forEach(computer -> computer.stop(false));
        scheduler.close();
    }
}
