package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.ledger.store.StoreException;
import coop.tidewater.migrate.v1.ledger.lines.OpenVolume;
import coop.tidewater.migrate.v1.ledger.state.NotHeldException;
import coop.tidewater.migrate.v1.ledger.state.State;
import coop.tidewater.migrate.v1.ledger.store.Batch;
import coop.tidewater.migrate.v1.ledger.store.Run;
import coop.tidewater.migrate.v1.ledger.store.Store;
import coop.tidewater.migrate.v1.ledger.store.Table;
import coop.tidewater.migrate.v1.protocol.Genesis;
import coop.tidewater.migrate.v1.protocol.Version;
import coop.tidewater.migrate.v1.protocol.block.Block;
import coop.tidewater.migrate.v1.protocol.block.BlockBody;
import coop.tidewater.migrate.v1.protocol.block.BlockHeader;
import coop.tidewater.migrate.v1.protocol.block.CertifiedHeader;
import coop.tidewater.migrate.v1.protocol.proof.Anchor;
import coop.tidewater.migrate.v1.protocol.proof.EpochChange;
import coop.tidewater.migrate.v1.protocol.roster.Roster;
import coop.tidewater.migrate.v1.protocol.state.Governance;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.Optional;

/** A state that is loaded and matches its checkpoint's root, and goes on from there under version 1's rules. For one thread. */
public final class Ledger {
    private static final int BYTES_PER_CHECKPOINT = 64 << 20;

    private final Genesis genesis;
    private final Store store;
    private final State state;
    private final BlockMaker chain;
    private final ReceiptIndex index = new ReceiptIndex();
    private final OpenVolume lines = new OpenVolume();
    private Checkpoint checkpoint;
    private Batch sinceCheckpoint = new Batch();
    private long blockBytesSinceCheckpoint;

    private Ledger(Genesis genesis, Store store, Checkpoint checkpoint) {
        this.genesis = genesis;
        this.store = store;
        this.checkpoint = checkpoint;
        this.state = new State(store, checkpoint.anchor(), checkpoint.postCount());
        this.chain = new BlockMaker(genesis, state);
    }

    /** Empty if the store's state is not the one that its checkpoint names, as in the middle of a snapshot. */
    public static Optional<Ledger> load(Genesis genesis, Store store, Checkpoint checkpoint) {
        try {
            return Optional.of(new Ledger(genesis, store, checkpoint));
        } catch (NotHeldException notWhole) {
            return Optional.empty();
        }
    }

    /** Whether it holds all that the next block needs. After a snapshot the newest page of posts comes later than the state. */
    public boolean canApply() {
        return state.holdsOpenPage();
    }

    public BlockMaker chain() {
        return chain;
    }

    public Governance governance() {
        return state.governance();
    }

    public Anchor certified() {
        return state.anchor();
    }

    /** Goes on to the newest certified block of version 1 in the store. */
    public void replayOwnBlocks(History history) {
        for (var next = nextBlockIn(history); next.isPresent(); next = nextBlockIn(history)) {
            Block block = next.get();
            Roster roster = chain.newest().nextRoster();
            boolean follows =
                    block.header().previous().equals(certified().header().hash(genesis.hash()));
            try {
                chain.replay(block);
            } catch (MalformedException | Divergence e) {
                throw StoreException.notReplayed(
                        block.header().height(), follows && block.holds(genesis.hash(), roster), e);
            }
            publish(block.certified(), chain.takeCertified(block.header()), new Batch());
        }
    }

    private Optional<Block> nextBlockIn(History history) {
        return canApply() && chain.newest().nextRoster().version() == Version.FIRST
                ? history.block(certified().header().height() + 1)
                : Optional.empty();
    }

    /** Takes the checked certificate of the oldest uncertified block, and saves the block. */
    public void certify(CertifiedHeader block) {
        BlockMaker.Link link = chain.takeCertified(block.header());
        var withBlock = new Batch();
        History.save(block, link, withBlock);
        store.takeBack();
        publish(block, link, withBlock);
    }

    /** The same for an audit, which needs only the state and the rosters. */
    public void certifyWithoutHistory(CertifiedHeader block) {
        advance(block, chain.takeCertified(block.header()), new Batch());
    }

    private void publish(CertifiedHeader block, BlockMaker.Link link, Batch withBlock) {
        BlockHeader header = block.header();
        index.add(header.height(), link.outcomes());
        if (checkpoint.followsAGap(header)) {
            index.addNumbers(header.height(), BlockBody.of(new Block(block, link.body())));
        }
        lines.add(header, link.lines());
        blockBytesSinceCheckpoint += link.body().length + History.HEADER_BYTES;
        advance(block, link, withBlock);
    }

    private void advance(CertifiedHeader block, BlockMaker.Link link, Batch withBlock) {
        if (block.header().endsEpoch()) {
            History.save(new EpochChange(block, link.applied().nextRoster()), withBlock);
        }
        state.certifyOldest(Anchor.of(block), withBlock, sinceCheckpoint);
        store.write(withBlock);
        if (sinceCheckpoint.sizeBytes() + blockBytesSinceCheckpoint >= BYTES_PER_CHECKPOINT) {
            checkpoint();
        }
    }

    /** Saves the newest certified state, with its receipts' index and its statements' lines, in one write. */
    public void checkpoint() {
        if (checkpoint.anchor().equals(state.anchor())) {
            return;
        }
        sinceCheckpoint.add(index.closeSegment(checkpoint.ordinal()));
        checkpoint = checkpoint.next(state.anchor(), state.certifiedPostCount());
        sinceCheckpoint.add(checkpoint.toRun());
        sinceCheckpoint.add(state.takeMissingBodies());
        sinceCheckpoint.add(Run.of(
                Table.HISTORY_SIZES, state.anchor().header().height(), out -> out.varint(blockBytesSinceCheckpoint)));
        lines.closeInto(sinceCheckpoint);
        store.write(sinceCheckpoint);
        state.checkpointed();
        sinceCheckpoint = new Batch();
        blockBytesSinceCheckpoint = 0;
    }
}
