package coop.tidewater.lab.sim.store;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.ledger.Applied;
import coop.tidewater.ledger.Cadence;
import coop.tidewater.ledger.CheckedEvent;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.proof.Answer;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.roster.Roster;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The real {@link Ledger} on a store in memory, with checkpoints every few blocks. */
public final class RealBooks implements Books {
    private static final int MAX_BLOCKS_PER_SYNC = 32;
    private static final int MAX_BLOCKS_PER_CHECKPOINT = 128;

    /** The ledger promises to find the receipts of this many. */
    private static final int CHECKPOINTS_WITH_RECEIPTS = 256;

    private final Genesis genesis;
    private final MemoryStore store;
    private final Predicate<Action> verifies;
    private final RandomGenerator random;
    private final Cadence cadence;
    private Ledger ledger;

    public RealBooks(Genesis genesis, MemoryStore founded, Predicate<Action> verifies, RandomGenerator random) {
        this.genesis = genesis;
        this.store = founded;
        this.verifies = verifies;
        this.random = random;
        this.cadence = new Cadence(
                1 + random.nextInt(MAX_BLOCKS_PER_SYNC),
                1 + random.nextInt(MAX_BLOCKS_PER_CHECKPOINT),
                Cadence.STANDARD.actionsPerCheckpoint(),
                Cadence.STANDARD.bytesPerCheckpoint());
        this.ledger = Ledger.open(genesis, store);
    }

    @Override
    public Head open() {
        ledger = Ledger.open(genesis, store, Runnable::run, cadence);
        return new Head(certified(), ledger.roster());
    }

    @Override
    public boolean losePower() {
        int unsynced = store.unsyncedWrites();
        store.losePower(random.nextInt(unsynced + 1));
        return unsynced > 0;
    }

    @Override
    public Optional<Head> apply(Roster roster, OrderedRound round) {
        List<CheckedEvent> events = round.events().stream()
                .map(event -> CheckedEvent.of(event, genesis.hash(), roster, verifies))
                .toList();
        return ledger.apply(roster.epoch(), round.round(), round.timeMillis(), events)
                .map(RealBooks::headOf);
    }

    @Override
    public Head replay(Block block) {
        return headOf(ledger.replay(block));
    }

    private static Head headOf(Applied applied) {
        return new Head(applied.header(), applied.nextRoster());
    }

    @Override
    public void certify(CertifiedHeader block) {
        ledger.certify(block);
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
    public List<Block> blocks(long fromHeight, int maxBytes) {
        return ledger.blocks(fromHeight, maxBytes);
    }

    @Override
    public Fate fate(Action action) {
        return switch (ledger.standing(action)) {
            case OPEN, UNKNOWN_SIGNER, WRONG_KEY -> new Fate.Open();
            case NUMBER_USED, NUMBER_RETIRED, EXPIRED ->
                ledger.receipt(action.id()).map(RealBooks::verified).orElseGet(this::closed);
        };
    }

    private Fate closed() {
        return new Fate.Closed(
                certified().height() - (long) CHECKPOINTS_WITH_RECEIPTS * cadence.blocksPerCheckpoint() + 1);
    }

    private static Fate verified(Receipt receipt) {
        if (!receipt.inclusion().isIn(receipt.block().header())) {
            throw new IllegalStateException("the receipt for position " + receipt.position() + " does not verify");
        }
        return new Fate.Receipted(receipt.position());
    }

    @Override
    public Optional<Answer> read(long account) {
        return Optional.of(ledger.read(new Query.OfAccount(account)));
    }
}
