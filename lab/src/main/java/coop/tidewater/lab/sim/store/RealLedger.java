package coop.tidewater.lab.sim.store;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.LedgerView;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.ledger.blocks.Toll;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.BlockToReplay;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.history.SealingView;
import coop.tidewater.ledger.snapshot.Arrears;
import coop.tidewater.ledger.snapshot.Checked;
import coop.tidewater.ledger.snapshot.Delivery;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.snapshot.Shortfall;
import coop.tidewater.ledger.state.MissingPages;
import coop.tidewater.ledger.store.CellLog;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.KeyBook;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.wire.ReadBack;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/** The real {@link Ledger} on a store in memory, with checkpoints every few blocks. */
public final class RealLedger implements NodeLedger {
    private static final int MAX_BLOCKS_PER_SYNC = 32;

    /** Liars hardly ever manage to mislead a node, so each ledger is misled now and then, at blocks of its own. */
    private static final int ROUNDS_PER_WRONG_FORECAST = 11;

    /** The ledger promises to find the receipts of this many. */
    private static final int CHECKPOINTS_WITH_RECEIPTS = 256;

    static {
        ReadBack.switchOn();
    }

    private final Genesis genesis;
    private final MemoryStore store;
    private final BiFunction<Event, Committee, CheckedEvent> check;
    private final RandomGenerator random;
    private final Cadence cadence;
    private final Retention retention;
    private Ledger ledger;
    private long skippedHeight;
    private ShardDisk shards = new ShardDisk();

    public RealLedger(
            Genesis genesis,
            MemoryStore store,
            Retention retention,
            BiFunction<Event, Committee, CheckedEvent> check,
            RandomGenerator random) {
        this.retention = retention;
        this.genesis = genesis;
        this.store = store;
        this.check = check;
        this.random = random;
        this.cadence = new Cadence(
                1 + random.nextInt(MAX_BLOCKS_PER_SYNC),
                retention.blocksPerCheckpoint(),
                Cadence.STANDARD.actionsPerCheckpoint(),
                Cadence.STANDARD.bytesPerCheckpoint());
        this.ledger = openLedger();
    }

    private Ledger openLedger() {
        return Ledger.open(genesis, store, Runnable::run, cadence, retention.historyBytes());
    }

    @Override
    public Head open() {
        ledger = openLedger();
        return headOf(ledger.head());
    }

    @Override
    public long keptFromHeight() {
        return retention.historyBytes() == Ledger.KEEP_ALL_HISTORY
                ? unfetchedHeight() + 1
                : Math.min(keptFor(Ledger.MIN_SNAPSHOTS - earlyCheckpoints()), 1 + releasedHeight());
    }

    /** Each upgrade takes one. */
    private long earlyCheckpoints() {
        return hasState() ? governance().roster().version() - genesis.roster().version() : 0;
    }

    private long releasedHeight() {
        return hasState() ? governance().archives().released().height() : Long.MAX_VALUE - 1;
    }

    /** Of the blocks that it skipped, it may go without only those that are released. */
    private long unfetchedHeight() {
        return Math.min(skippedHeight, releasedHeight());
    }

    private long keptFor(long checkpoints) {
        return 1 + Math.max(unfetchedHeight(), certified().height() - checkpoints * cadence.blocksPerCheckpoint());
    }

    @Override
    public NodeLedger copy() {
        var copy = new RealLedger(genesis, store.copy(), retention, check, random);
        copy.skippedHeight = skippedHeight;
        copy.shards = shards.copy();
        return copy;
    }

    @Override
    public void damage() {
        Table table =
                List.of(Table.ACCOUNTS, Table.SPACES, Table.POST_PAGE_ROOTS).get(random.nextInt(3));
        var logged = new CellLog(store);
        logged.get(table, 0).map(byte[]::clone).ifPresent(record -> {
            record[random.nextInt(record.length)] ^= 1;
            logged.write(List.of(Run.of(table, 0, random.nextBoolean() ? record : new byte[0])));
            store.sync();
        });
    }

    /** As if it had fetched that post's block, which has no texts. Only while its node is down. */
    public void loseText(long post) {
        new CellLog(store)
                .write(List.of(
                        Run.of(Table.POST_BODIES, post, new byte[0]),
                        Run.of(Table.MISSING_PAGES, post / Post.PER_PAGE, MissingPages.Lack.BODIES::encode)));
        store.sync();
    }

    @Override
    public void countDropped(ObjLongConsumer<String> counts) {
        boolean lacksABlock = skippedHeight < certified().height()
                && ledger.blocks(skippedHeight + 1, 1).isEmpty();
        counts.accept("nodes_that_dropped_blocks", lacksABlock ? 1 : 0);
        counts.accept(
                "nodes_that_dropped_posts", store.get(Table.FIRST_KEPT_PAGE, 0).isPresent() ? 1 : 0);
    }

    @Override
    public Optional<SealingView> sealingView() {
        return Optional.of(new LedgerView(ledger));
    }

    @Override
    public ShardDisk shards() {
        return shards;
    }

    @Override
    public KeyBook keys() {
        return ledger.keys();
    }

    @Override
    public Governance governance() {
        return ledger.governance();
    }

    @Override
    public void readEveryPost(ArchiveSource archives) {
        var query = new Query.OfPost(0);
        while (ledger.read(query, archives).open(query).isPresent()) {
            query = new Query.OfPost(query.post() + 1);
        }
    }

    @Override
    public boolean hasEveryLine() {
        long firstPosition = ledger.blocks(releasedHeight() + 1, 1).stream()
                .mapToLong(block -> block.header().firstPosition())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        for (long account = 0; ; account++) {
            var query = new Query.OfAccount(account);
            Optional<Account> record = ledger.read(query).open(query);
            if (record.isEmpty() || !hasLines(account, record.get().lines(), firstPosition)) {
                return record.isEmpty();
            }
        }
    }

    private boolean hasLines(long account, LineChain end, long firstPosition) {
        for (LineChain chain = end; chain.position() >= firstPosition; ) {
            long position = chain.position();
            Optional<LinePage> page = ledger.lines()
                    .volumeAt(position)
                    .flatMap(volume -> volume.reaching(account, position))
                    .map(group -> group.page().through(position));
            if (page.isEmpty() || !page.get().walk(_ -> {}).equals(chain)) {
                return false;
            }
            chain = page.get().before();
        }
        return true;
    }

    @Override
    public boolean losePower() {
        int unsynced = store.unsyncedWrites();
        store.losePower(random.nextInt(unsynced + 1));
        return unsynced > 0;
    }

    @Override
    public void prepare(Committee committee, OrderedRound likely) {
        List<CheckedEvent> events = checked(committee, likely);
        boolean isMisled =
                likely.timeMillis() % ROUNDS_PER_WRONG_FORECAST == cadence.blocksPerSync() % ROUNDS_PER_WRONG_FORECAST;
        ledger.prepare(
                committee.id().number(),
                likely.round(),
                likely.timeMillis(),
                likely.judgeMillis(),
                isMisled ? events.reversed() : events);
    }

    private List<CheckedEvent> checked(Committee committee, OrderedRound round) {
        return round.events().stream()
                .map(event -> check.apply(event, committee))
                .toList();
    }

    @Override
    public Optional<Head> apply(Committee committee, OrderedRound round) {
        List<CheckedEvent> events = checked(committee, round);
        return ledger.apply(committee.id().number(), round.round(), round.timeMillis(), round.judgeMillis(), events)
                .map(RealLedger::headOf);
    }

    @Override
    public Head replay(Block block, List<Event> events) {
        return headOf(ledger.begin(new BlockToReplay(block, events)).finish());
    }

    private static Head headOf(Applied applied) {
        return new Head(applied.header(), applied.nextRoster(), applied.placedByEvent());
    }

    @Override
    public void certify(CertifiedHeader block) {
        ledger.certify(block);
        if (ledger.failedActions() > 0) {
            throw new AssertionError("a rule has thrown the exception that is logged");
        }
    }

    @Override
    public BlockHeader certified() {
        return ledger.certified().header();
    }

    @Override
    public BlockHeader durable() {
        return ledger.durable().header();
    }

    @Override
    public List<Block> blocks(long fromHeight, int maxCount, long maxBytes) {
        return ledger.blocks(fromHeight, maxCount, maxBytes);
    }

    @Override
    public byte[] leanBody(byte[] body, long heldHeight) {
        return ledger.leanBody(body, heldHeight);
    }

    @Override
    public Optional<byte[]> wholeBody(byte[] lean, long heldHeight) {
        return ledger.wholeBody(lean, heldHeight);
    }

    @Override
    public List<EpochChange> epochChanges(long fromEpoch, int maxCount) {
        return ledger.epochChanges(fromEpoch, maxCount);
    }

    @Override
    public List<Anchor> snapshots() {
        return ledger.snapshots();
    }

    @Override
    public Optional<byte[]> piece(PieceId id) {
        return ledger.piece(id);
    }

    @Override
    public boolean hasState() {
        return ledger.hasState();
    }

    @Override
    public boolean isRestoring() {
        return ledger.isRestoring();
    }

    @Override
    public void restore(Anchor snapshot, List<EpochChange> changes) {
        skippedHeight = Math.max(skippedHeight, snapshot.header().height());
        ledger.restore(snapshot, changes);
    }

    @Override
    public Delivery take(PieceId id, byte[] bytes) {
        return ledger.take(id, bytes);
    }

    @Override
    public Shortfall takeShortfall() {
        return ledger.takeShortfall();
    }

    @Override
    public Arrears arrears() {
        return ledger.arrears();
    }

    @Override
    public Checked checkSkipped(Block block) {
        return ledger.checkSkipped(block);
    }

    @Override
    public Checked checkChains(long firstHeight, long lastHeight, byte[] chains) {
        return ledger.checkChains(firstHeight, lastHeight, chains);
    }

    @Override
    public Optional<byte[]> chainsBefore(long firstHeight, long lastHeight) {
        return ledger.chainsBefore(firstHeight, lastHeight);
    }

    @Override
    public Applied head() {
        return ledger.head();
    }

    @Override
    public Lineage lineage() {
        return ledger.lineage();
    }

    @Override
    public ActionStatus status(Action action) {
        return switch (ledger.standing(action)) {
            case OPEN, NUMBER_TOO_HIGH, UNKNOWN_SIGNER, WRONG_KEY, FROZEN, OTHER_HISTORY -> new ActionStatus.Open();
            case NUMBER_USED, NUMBER_RETIRED, EXPIRED ->
                ledger.receipt(action.id()).map(RealLedger::verified).orElseGet(() -> closed(action));
        };
    }

    /** A node has no receipts for the blocks that it has pruned, or that a snapshot took it past. */
    private ActionStatus closed(Action action) {
        return new ActionStatus.Closed(
                Math.max(
                        ledger.isFillingIn() ? skippedHeight + 1 : 0,
                        Math.max(keptFromHeight(), keptFor(CHECKPOINTS_WITH_RECEIPTS))),
                ledger.isFillingIn() && ledger.mayHaveSkipped(action, Toll.FREE));
    }

    private static ActionStatus verified(Receipt receipt) {
        if (!receipt.inclusion().isIn(receipt.block().header())) {
            throw new IllegalStateException("the receipt for position " + receipt.position() + " does not verify");
        }
        return new ActionStatus.Receipted(
                receipt.position(), receipt.outcome(), receipt.block().header());
    }

    @Override
    public Optional<Answer> read(Query<?> query) {
        return Optional.of(ledger.read(query));
    }

    @Override
    public Optional<Answer> read(Query<?> query, ArchiveSource archives) {
        return Optional.of(ledger.read(query, archives));
    }
}
