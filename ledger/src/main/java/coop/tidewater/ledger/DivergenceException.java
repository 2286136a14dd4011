package coop.tidewater.ledger;

import coop.tidewater.protocol.block.BlockHeader;

/** The network certified another block than this node computed. The node must stop answering. */
public final class DivergenceException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DivergenceException(BlockHeader own, BlockHeader certified) {
        super("this node's block " + own.height() + " is not the certified one: it computed " + own
                + ", but the network certified " + certified);
    }
}
