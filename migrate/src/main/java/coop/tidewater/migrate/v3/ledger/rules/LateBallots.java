package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.action.Action;
import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.poll.Poll;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;

/**
 * A block's time lags by as long as its round has taken. So a ballot waits for a later block if its poll is open at that time, but was
 * closed by the clock of the node that carried it. A wrong clock can thus delay only the copy that its own node carries.
 *
 * <p>That node's clock may have stood still with the network, so the judge's counts too. But a judge's word reaches every copy. It is
 * therefore taken only while there is time to carry the ballot again, and a lying judge can delay a ballot but not make it late.
 */
public final class LateBallots {
    /** A node carries an action again after six rounds, which take a second each in an idle network. */
    private static final long TIME_TO_CARRY_AGAIN_MILLIS = 20_000;

    private final Records records;
    private final Trees trees;
    private final long blockMillis;
    private final long judgeMillis;

    /** For a block that has not begun. */
    public LateBallots(Records records, long blockMillis, long judgeMillis) {
        this.records = records;
        this.trees = new Trees(records);
        this.blockMillis = blockMillis;
        this.judgeMillis = judgeMillis;
    }

    public boolean mustWait(Action action, long carriedMillis) {
        return (carriedMillis > blockMillis || leavesTime(judgeMillis))
                && action.operation() instanceof Operation.CastBallot ballot
                && records.spaces().get(ballot.space()).isPresent()
                && trees.of(Sorts.POLLS, ballot.space())
                        .get(ballot.poll())
                        .filter(poll -> poll.isOpenAt(blockMillis)
                                && (!poll.isOpenAt(carriedMillis) || isClosedByTheJudge(poll)))
                        .isPresent();
    }

    private boolean isClosedByTheJudge(Poll poll) {
        return !poll.isOpenAt(judgeMillis) && leavesTime(poll.closesMillis());
    }

    private boolean leavesTime(long closesMillis) {
        return closesMillis - blockMillis >= TIME_TO_CARRY_AGAIN_MILLIS;
    }
}
