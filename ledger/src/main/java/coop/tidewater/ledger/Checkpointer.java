package coop.tidewater.ledger;

import coop.tidewater.ledger.blocks.History;
import coop.tidewater.ledger.blocks.ReceiptIndex;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.BlockMaker;
import coop.tidewater.ledger.snapshot.Manifest;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Batch;
import coop.tidewater.ledger.store.Run;
import coop.tidewater.ledger.store.WriteBehind;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.proof.Anchor;
import java.util.function.Consumer;

/** Gets certified blocks onto the disk, and the state that they lead to at checkpoints. */
public final class Checkpointer {
    private final State state;
    private final WriteBehind disk;
    private final Storage vault;
    private final ReceiptIndex index;
    private final Cadence cadence;
    private volatile Checkpoint checkpoint;
    private Batch sinceCheckpoint = new Batch();
    private long bodyBytesSinceCheckpoint;
    private BlockHeader lastSynced;
    private long savedAheadHeight;
    private volatile long syncedAheadHeight;
    private Manifest manifest;
    private volatile Anchor durable;

    Checkpointer(Checkpoint checkpoint, State state, Storage vault, ReceiptIndex index, Cadence cadence) {
        this.checkpoint = checkpoint;
        this.state = state;
        this.disk = vault.disk();
        this.vault = vault;
        this.index = index;
        this.cadence = cadence;
        this.durable = checkpoint.anchor();
        this.lastSynced = durable.header();
        this.manifest = shelve();
    }

    /** For a block that is to be synced before it is published. Its texts go with it, since no start looks for those of a saved block in the log. */
    void saveAhead(CertifiedHeader block, BlockMaker.Link link) {
        var batch = new Batch();
        History.save(block, link, batch);
        batch.add(state.posts()
                .uncertifiedBodies(
                        block.header().height() - state.anchor().header().height() - 1));
        disk.submitInBulk(batch);
        savedAheadHeight = block.header().height();
    }

    boolean isSavedAhead(long height) {
        return height <= savedAheadHeight;
    }

    boolean awaitsSync(long height) {
        return isSavedAhead(height) && height > syncedAheadHeight;
    }

    /** Saves a block and shows it to readers. Whoever sees its numbers used can also find its receipts. */
    void publish(Receipts receipts, BlockMaker.Link link) {
        var withBlock = new Batch();
        BlockHeader header = receipts.block().header();
        if (!isSavedAhead(header.height())) {
            History.save(receipts.block(), link, withBlock);
        }
        advance(receipts, link, withBlock, () -> disk.submitInBulk(withBlock));
        if (header.endsEpoch()) {
            sync(); // Events of the next epoch must never be on a disk that lacks its roster.
        } else if (isSavedAhead(header.height())) {
            lastSynced = header;
            noteDurable(state.anchor());
        } else if (cadence.blocksBetween(lastSynced, header) >= cadence.blocksPerSync()) {
            startSync();
        }
    }

    /** The same for a block that was read from this disk. */
    public void republish(Receipts receipts, BlockMaker.Link link) {
        advance(receipts, link, new Batch(), () -> {});
    }

    private void advance(Receipts receipts, BlockMaker.Link link, Batch withBlock, Runnable save) {
        index.add(receipts);
        vault.lines().add(receipts.block().header(), link.lines());
        if (checkpoint.followsAGap(receipts.block().header())) {
            index.addNumbers(BlockBody.of(new Block(receipts.block(), link.body())));
        }
        int version = state.certifiedGovernance().roster().version();
        state.certifyOldest(Anchor.of(receipts.block()), withBlock, sinceCheckpoint, save);
        bodyBytesSinceCheckpoint += link.body().length;
        // The next release may lack these rules, so it must find no block of theirs to replay.
        if (isCheckpointDue(version) || link.applied().nextRoster().version() > version) {
            takeCheckpoint();
        }
    }

    private boolean isCheckpointDue(int version) {
        BlockHeader last = checkpoint.anchor().header();
        BlockHeader now = state.anchor().header();
        // Under version 2 it keeps step with the nodes of the release before.
        boolean isDueByBlocks = version >= Version.THIRD
                ? cadence.isAtACheckpointsHeight(last, now)
                : cadence.blocksBetween(last, now) >= cadence.blocksPerCheckpoint();
        return isDueByBlocks
                || now.position() - last.position() >= cadence.actionsPerCheckpoint()
                || sinceCheckpoint.sizeBytes() + state.pages().unsavedBytes() + bodyBytesSinceCheckpoint
                        >= cadence.bytesPerCheckpoint();
    }

    /** It only hands over the changes that the blocks left behind; they are merged and written on the disk's thread. */
    private void takeCheckpoint() {
        long blocks =
                state.anchor().header().height() - checkpoint.anchor().header().height();
        // The index must reach equally far back in actions, however often checkpoints come for other reasons.
        boolean closesSegment = state.anchor().header().position() / cadence.actionsPerCheckpoint()
                != checkpoint.anchor().header().position() / cadence.actionsPerCheckpoint();
        checkpoint = checkpoint.next(state.anchor(), state.certifiedSummary(), closesSegment);
        sinceCheckpoint.add(checkpoint.toRun());
        vault.lines().closeVolume();
        sinceCheckpoint.add(state.takeMissingBodies());
        Runnable pagesSaved = state.pages().saveWith(sinceCheckpoint);
        Consumer<Run> save = segment -> {
            sinceCheckpoint.add(segment);
            disk.submit(sinceCheckpoint);
        };
        if (closesSegment) {
            index.closeSegment(save);
        } else {
            save.accept(index.openSegment());
        }
        disk.then(_ -> pagesSaved.run());
        state.checkpointed();
        manifest = shelve();
        vault.pruner().checkpointed(state, bodyBytesSinceCheckpoint + blocks * History.HEADER_BYTES);
        index.forgetBelow(vault.pruner().firstKeptHeight());
        sinceCheckpoint = new Batch();
        bodyBytesSinceCheckpoint = 0;
    }

    private Manifest shelve() {
        Anchor block = state.anchor();
        Manifest now = Manifest.of(state);
        disk.then(store -> vault.shelf().add(block, now, store.view()));
        return now;
    }

    /** Of the last checkpoint. */
    Manifest manifest() {
        return manifest;
    }

    public Checkpoint checkpoint() {
        return checkpoint;
    }

    void sync() {
        startSync();
        disk.drain();
    }

    void startSync() {
        Anchor newest = state.anchor();
        lastSynced = newest.header();
        long savedAhead = savedAheadHeight;
        disk.sync(() -> {
            syncedAheadHeight = savedAhead;
            noteDurable(newest);
        });
    }

    /** A sync may end after a later block, which an earlier sync had covered, was published. */
    private synchronized void noteDurable(Anchor block) {
        if (block.header().height() >= durable.header().height()) {
            durable = block;
        }
    }

    Anchor durable() {
        return durable;
    }
}
