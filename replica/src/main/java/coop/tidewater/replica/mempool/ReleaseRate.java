package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.MODEST_BYTES;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;
import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;

import coop.tidewater.replica.host.IncomingAction;
import coop.tidewater.replica.host.TokenBucket;

/**
 * How fast actions leave this node's {@link Backlog}. There is no limit until a queue forms, here or before the ledgers. Then it is the node's
 * own demand, times a factor that falls as the ledgers' queue grows. All nodes see that queue alike, so together they are one line, however
 * uneven their clients are. The factor has no memory: whatever went before, it is high as soon as the ledgers are about to run out of work.
 */
final class ReleaseRate {
    /**
     * The network's, as every node sees it.
     *
     * @param lagMillis how far its certificates are behind the order
     * @param queueMillis how long an action that leaves now will wait for the ledgers. See {@link UncertifiedWork}
     * @param fullness see {@link Uplink#fullness}
     */
    record Load(long lagMillis, double queueMillis, double fullness, double meanActionsPerSecond, int roundMillis) {}

    /**
     * This node's.
     *
     * @param oldestMillis how long any action has waited
     * @param modestMillis the same among modest senders. The longer, the more queue a node puts up with, so that others give way to it
     */
    record Demand(double costPerSecond, long oldestMillis, long modestMillis) {}

    private static final double MAX_TIMES_DEMAND = 64;

    private final TokenBucket pace = new TokenBucket();
    private boolean isLimited;
    private double costPerSecond;
    private double burstCost;

    boolean isLimited() {
        return isLimited;
    }

    boolean isOpen(long nowMillis) {
        return !isLimited || pace.refill(nowMillis, costPerSecond, burstCost) > 0;
    }

    void released(long cost) {
        pace.spend(isLimited ? cost : 0);
    }

    void steer(long nowMillis, Load load, Demand demand) {
        // Small blocks make the ledgers seem slow, so a forecast alone holds nothing back.
        boolean isLagging = load.lagMillis > (load.queueMillis > 2 * LATE_MILLIS ? LATE_MILLIS / 2 : 2 * LATE_MILLIS);
        isLimited = isLagging || demand.oldestMillis > (isLimited ? SWEEP_MILLIS : LATE_MILLIS);
        // The queue shows a round or two late, so a shorter one would swing.
        double targetMillis = Math.max(LATE_MILLIS / 2, 2 * load.roundMillis)
                + LATE_MILLIS * Math.sqrt((double) demand.modestMillis / STUCK_MILLIS);
        double ratio = targetMillis / Math.max(1, load.queueMillis);
        // A node with far less demand than the mean one gets served is not held back for the others' sake.
        costPerSecond = Math.max(
                demand.costPerSecond * Math.min(ratio * ratio, MAX_TIMES_DEMAND),
                MODEST_BYTES + load.meanActionsPerSecond * IncomingAction.OVERHEAD_BYTES / 2);
        burstCost = costPerSecond * 2 * load.roundMillis / 1000;
    }
}
