package coop.tidewater.ledger.snapshot;

import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import java.util.List;

/** A ledger as it takes its state from peers. Only its writer calls this, but for the checks. */
public interface Restorable {
    /** False on a disk whose hot state is not whole, until it has been restored. */
    boolean hasState();

    /** True from {@link #restore} until the snapshot's state is loaded. */
    boolean isRestoring();

    /**
     * Begins to gather the state of this block. The present state stays, in memory and on the disk, until that one is whole;
     * but no block may be applied to it meanwhile.
     *
     * @param snapshot a block whose certificate the caller has checked
     * @param changes all those between this ledger's roster and the roster after that block, also checked
     */
    void restore(Anchor snapshot, List<EpochChange> changes);

    /** Checks a piece and keeps it. Once the hot state is whole, it is synced and loaded before this returns. */
    Delivery take(PieceId id, byte[] bytes);

    Shortfall takeShortfall();

    Arrears arrears();

    /** Reads a block of a {@linkplain Arrears#gap gap}, on any thread. The caller has checked its certificate and its body. */
    Checked checkSkipped(Block block);

    /** Makes the {@linkplain Arrears#lines lines} that follow from a peer's {@linkplain Donor#chainsBefore chains}, on any thread. */
    Checked checkChains(long firstHeight, long lastHeight, byte[] chains);

    /** The newest certified block, and the roster after it. */
    Applied head();

    /** The epochs up to that of the block after the {@link #head()}. */
    Lineage lineage();
}
