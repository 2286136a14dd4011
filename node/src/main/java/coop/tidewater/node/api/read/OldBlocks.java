package coop.tidewater.node.api.read;

import coop.tidewater.ledger.blocks.Toll;
import coop.tidewater.node.api.request.Limits;
import coop.tidewater.replica.host.TokenBucket;
import java.util.function.LongSupplier;

/**
 * Rations the long blocks that clients have hashed again, which a few bytes can ask for without a signature: for a state hash
 * in the middle of one, for an action's rival, or with an id that is almost that of an old action. A receipt needs only a
 * short block or a page of a long one, so retries are never refused here. Any thread may use it.
 */
public final class OldBlocks implements Toll {
    public static final class SpentException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private SpentException() {
            super("too many of its old blocks are asked about; try again, or ask another", null, false, false);
        }
    }

    private final LongSupplier nowMillis;
    private final TokenBucket actions = new TokenBucket();

    public OldBlocks(LongSupplier nowMillis) {
        this.nowMillis = nowMillis;
    }

    @Override
    public synchronized void pay(int actionCount) {
        if (actionCount > Limits.FREELY_REHASHED_ACTIONS
                && !actions.take(
                        actionCount,
                        nowMillis.getAsLong(),
                        Limits.REHASHED_ACTIONS_PER_SECOND,
                        Limits.REHASHED_ACTIONS_AT_ONCE)) {
            throw new SpentException();
        }
    }
}
