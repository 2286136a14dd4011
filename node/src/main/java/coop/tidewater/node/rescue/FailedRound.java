package coop.tidewater.node.rescue;

import coop.tidewater.protocol.block.BlockHeader;
import java.util.List;

/** A rule has thrown in a decided round, as it does on every node. The ledger can apply nothing more until it is opened again. */
final class FailedRound extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient BlockHeader last;
    private final transient List<BlockHeader> decidedBefore;

    /** @param last the block before that round */
    FailedRound(BlockHeader last, List<BlockHeader> decidedBefore, RuntimeException thrown) {
        super(
                "a rule fails in round %d of epoch %d (%s)".formatted(last.nextRound(), last.nextEpoch(), thrown),
                thrown);
        this.last = last;
        this.decidedBefore = List.copyOf(decidedBefore);
    }

    boolean follows(BlockHeader block) {
        return block.equals(last);
    }

    /** By the call that has thrown this. */
    List<BlockHeader> decidedBefore() {
        return decidedBefore;
    }

    String advice() {
        return "On this node " + getMessage()
                + ". So the restart takes that round's place. Its actions and all later ones have no receipts, and expire. Please report it.";
    }
}
