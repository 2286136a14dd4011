package coop.tidewater.ledger;

import coop.tidewater.protocol.block.BlockHeader;

/** The network certified another block than this node computed. The node must stop answering. */
public final class DivergenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long firstOpenEpoch;

    public DivergenceException(BlockHeader own, BlockHeader certified) {
        super("this node's block " + own.height() + " is not the certified one: it computed " + own
                + ", but the network certified " + certified);
        firstOpenEpoch = certified.nextEpoch();
    }

    /** All epochs before it have ended, as the certified block shows. */
    public long firstOpenEpoch() {
        return firstOpenEpoch;
    }
}
