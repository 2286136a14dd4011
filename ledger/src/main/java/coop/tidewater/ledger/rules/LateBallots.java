package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.tree.Sorts;

/**
 * A block's time lags by as long as its round has taken. So a ballot waits for a later block if its poll is open at that time, but was
 * closed by the clock of the node that carried it. A wrong clock can thus delay only the copy that its own node carries.
 */
public final class LateBallots {
    private final Records records;
    private final Trees trees;
    private final long blockMillis;

    /** For a block that has not begun. */
    public LateBallots(Records records, long blockMillis) {
        this.records = records;
        this.trees = new Trees(records);
        this.blockMillis = blockMillis;
    }

    public boolean mustWait(Action action, long carriedMillis) {
        return carriedMillis > blockMillis
                && action.operation() instanceof Operation.CastBallot ballot
                && records.spaces().get(ballot.space()).isPresent()
                && trees.of(Sorts.POLLS, ballot.space())
                        .get(ballot.poll())
                        .filter(poll -> poll.isOpenAt(blockMillis) && !poll.isOpenAt(carriedMillis))
                        .isPresent();
    }
}
