package coop.tidewater.ledger;

import coop.tidewater.ledger.blocks.History;
import coop.tidewater.ledger.blocks.OwnBlocks;
import coop.tidewater.ledger.blocks.ReceiptIndex;
import coop.tidewater.ledger.execution.BlockMaker;
import coop.tidewater.ledger.snapshot.Backfill;
import coop.tidewater.ledger.state.KeptCells;
import coop.tidewater.ledger.state.NotHeldException;
import coop.tidewater.ledger.state.State;
import coop.tidewater.ledger.store.Table;
import coop.tidewater.ledger.tree.OffHeap;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.state.RunningTime;
import java.util.Optional;
import java.util.function.Supplier;

/** A state that is loaded and checked, with the parts that carry it forward. */
public record LoadedState(
        State state, BlockMaker chain, ReceiptIndex index, Checkpointer archivist, Backfill backfill) {
    /** At the checkpoint. Empty if the store's state is not the one that its checkpoint names. */
    static Optional<LoadedState> open(
            Genesis genesis, Storage vault, Checkpoint checkpoint, Cadence cadence, Lineage lineage) {
        OffHeap memory = vault.store()
                .scratchFolder()
                .map(folder -> OffHeap.spillingInto(folder, vault.store().endOf(Table.ACCOUNTS)))
                .orElseGet(OffHeap::new);
        return open(
                genesis,
                vault,
                checkpoint,
                cadence,
                lineage,
                () -> new KeptCells(vault.store(), memory),
                memory::close);
    }

    /** The same with cells that are in memory already. They are freed if it fails. */
    static Optional<LoadedState> around(
            KeptCells cells, Genesis genesis, Storage vault, Checkpoint checkpoint, Cadence cadence, Lineage lineage) {
        return open(genesis, vault, checkpoint, cadence, lineage, () -> cells, cells::close);
    }

    private static Optional<LoadedState> open(
            Genesis genesis,
            Storage vault,
            Checkpoint checkpoint,
            Cadence cadence,
            Lineage lineage,
            Supplier<KeptCells> cells,
            Runnable free) {
        var index = new ReceiptIndex(
                vault.disk(),
                Table.RECEIPT_INDEX,
                checkpoint.ordinal(),
                checkpoint.anchor().header().height());
        State state;
        try {
            index.reopen();
            state = new State(
                    vault.store(),
                    vault.disk(),
                    checkpoint.anchor(),
                    checkpoint.postCount(),
                    new RunningTime(checkpoint.stalledMillis()),
                    checkpoint.numbering(),
                    cells.get());
        } catch (NotHeldException notWhole) {
            free.run();
            return Optional.empty();
        } catch (RuntimeException e) {
            free.run();
            throw e;
        }
        return Optional.of(new LoadedState(
                state,
                new BlockMaker(genesis, state, lineage),
                index,
                new Checkpointer(checkpoint, state, vault, index, cadence),
                new Backfill(state, vault.disk())));
    }

    /** For making the next block. In an epoch of an older version, only a snapshot or that version's rules lead on. */
    BlockMaker liveRules() {
        if (isInAnOlderVersion()) {
            throw new IllegalStateException("this release's rules do not run the blocks of version "
                    + chain.newest().nextRoster().version());
        }
        return chain;
    }

    public boolean isInAnOlderVersion() {
        return chain.newest().nextRoster().version() < Version.oldest();
    }

    /** Goes on to the newest certified block on the disk, and syncs. */
    void replayOwnBlocks(History history) {
        try {
            new OwnBlocks(this, history).replay();
        } catch (NotHeldException afterRepair) {
            // The newest page of posts is being fetched anew. Peers have it, and the blocks from here on.
        }
        archivist.sync();
    }
}
