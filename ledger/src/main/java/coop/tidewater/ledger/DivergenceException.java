package coop.tidewater.ledger;

import coop.tidewater.protocol.block.BlockHeader;

/** The network certified another block than this node computed. The node must stop answering. */
public final class DivergenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long firstOpenEpoch;
    private final boolean isOnDisk;

    public DivergenceException(BlockHeader own, BlockHeader certified) {
        this(
                "this node's block " + own.height() + " is not the certified one: it computed " + own
                        + ", but the network certified " + certified,
                certified,
                false);
    }

    private DivergenceException(String message, BlockHeader certified, boolean isOnDisk) {
        super(message);
        this.firstOpenEpoch = certified.nextEpoch();
        this.isOnDisk = isOnDisk;
    }

    /** For a ledger that holds certified blocks which a rescue went on without. */
    public static DivergenceException abandoned(BlockHeader own, BlockHeader end) {
        return new DivergenceException(
                "a rescue has given up this node's blocks " + end.height() + " to " + own.height()
                        + ". Copy its ledger once that is set aside, since it may be the only record of their receipts",
                end,
                true);
    }

    /** Whether the ledger has saved a block that is not the network's. */
    public boolean isOnDisk() {
        return isOnDisk;
    }

    /** All epochs before it have ended, as the certified block shows. */
    public long firstOpenEpoch() {
        return firstOpenEpoch;
    }
}
