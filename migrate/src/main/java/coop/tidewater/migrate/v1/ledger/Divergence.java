package coop.tidewater.migrate.v1.ledger;

import coop.tidewater.migrate.v1.protocol.block.BlockHeader;

/** Version 1's rules give another block than the certified one. */
public final class Divergence extends RuntimeException {
    private static final long serialVersionUID = 1;

    Divergence(BlockHeader own, BlockHeader certified) {
        super("version 1's rules give " + own + ", but the network certified " + certified);
    }
}
