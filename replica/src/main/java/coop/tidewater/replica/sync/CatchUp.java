package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.CURRENT_LAG_BLOCKS;
import static coop.tidewater.replica.Tuning.GAINED_SHARE;
import static coop.tidewater.replica.Tuning.KEPT_UP_MILLIS;
import static coop.tidewater.replica.Tuning.STALL_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.replica.host.ReplayLimit;

/**
 * Chooses between replaying and skipping, for a node that is getting blocks. Nobody slows down for it, so in an overload it may gain
 * nothing by replaying, and then skips as soon as that is quicker. If it falls behind again it cannot keep up. It then goes on
 * following blocks, and skips no more until it is gaining.
 */
final class CatchUp {
    private final ReplayLimit limit;

    /** Counted in sweeps, as is the next. */
    private long behindMillis;

    private long keptUpMillis;
    private long earlierLagBlocks;
    private boolean isReplayFutile;

    /** Since it last kept up for a while. */
    private boolean hasSkipped;

    /** The furthest that it has been behind a snapshot, since its last. */
    private long mostLagActions;

    /** How far behind the last snapshot left this node, until it has caught up. Another would do no better. */
    private long restoredLagBlocks;

    private long offeredHeight;

    CatchUp(ReplayLimit limit) {
        this.limit = limit;
    }

    void sweep(long lagBlocks) {
        boolean isBehind = lagBlocks > CURRENT_LAG_BLOCKS;
        if (!isBehind || behindMillis % STALL_MILLIS == 0) {
            isReplayFutile = isBehind && behindMillis > 0 && !hasGained(earlierLagBlocks, lagBlocks);
            earlierLagBlocks = lagBlocks;
        }
        behindMillis = isBehind ? behindMillis + SWEEP_MILLIS : 0;
        keptUpMillis = isBehind ? 0 : keptUpMillis + SWEEP_MILLIS;
        restoredLagBlocks = isBehind ? restoredLagBlocks : 0;
        hasSkipped &= keptUpMillis < KEPT_UP_MILLIS;
    }

    /** To be asked in each sweep, about the newest snapshot on offer. */
    boolean prefers(BlockHeader snapshot, BlockHeader own) {
        long lagActions = snapshot.position() - own.position();
        mostLagActions = Math.max(mostLagActions, lagActions);
        boolean isFar = limit.isExceededBetween(own, snapshot);
        // Where replaying gains nothing, the snapshot's age is never made up. So the next one is waited for.
        boolean isFresh = snapshot.height() > offeredHeight;
        offeredHeight = snapshot.height();
        return snapshot.height() - own.height() > 2 * restoredLagBlocks
                && (hasSkipped
                        ? isFar && hasGained(mostLagActions, lagActions)
                        : isFar || (isReplayFutile && isFresh && lagActions > limit.stateActions()));
    }

    void restored(long lagBlocks) {
        hasSkipped = true;
        keptUpMillis = 0;
        mostLagActions = 0;
        restoredLagBlocks = lagBlocks;
    }

    private static boolean hasGained(long earlierLag, long lag) {
        return (double) lag <= (1 - GAINED_SHARE) * (double) earlierLag;
    }
}
