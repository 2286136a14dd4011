package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.SLOW_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What the graph holds that the network has yet to certify, and how long its ledgers will take over that. Their lag says the same, but only once the
 * work has been ordered and has waited its turn: seconds too late to steer by.
 */
final class UncertifiedWork {
    /** From an event's admission to its certificate, if it meets no queue. */
    private static final int ROUNDS_UNDER_WAY = 4;

    private final NavigableMap<Long, Long> costByRound = new TreeMap<>();
    private long certifiedRound;
    private long certifiedMillis;
    private long reviewedMillis;

    /** For how long the ledgers have had work since the last certificate. */
    private long busyMillis;

    private boolean wasStuck;
    private double recentCost;
    private double recentBusyMillis;

    void admitted(long round, long cost) {
        if (round >= certifiedRound) {
            costByRound.merge(round, cost, Long::sum);
        }
    }

    /** The next epoch's rounds begin at zero. Its ledgers are as quick. */
    void forgetRounds() {
        costByRound.clear();
        certifiedRound = 0;
    }

    /** @param networkRound the newest that is certified anywhere. Its block has the events of the round before */
    void review(long nowMillis, long networkRound, boolean areLedgersBusy) {
        busyMillis += areLedgersBusy ? nowMillis - reviewedMillis : 0;
        reviewedMillis = nowMillis;
        if (networkRound <= certifiedRound) {
            return;
        }
        Map<Long, Long> done = costByRound.headMap(networkRound);
        boolean isStuck = nowMillis - certifiedMillis > STUCK_MILLIS;
        // One long wait was for a quorum, and says nothing of the ledgers' speed.
        if (wasStuck || !isStuck) {
            double kept = Math.exp((double) (certifiedMillis - nowMillis) / SLOW_MILLIS);
            recentCost = kept * recentCost + sumOf(done);
            recentBusyMillis = kept * recentBusyMillis + (double) busyMillis;
        }
        done.clear();
        wasStuck = isStuck;
        certifiedRound = networkRound;
        certifiedMillis = nowMillis;
        busyMillis = 0;
    }

    /** How long the next event will wait for the ledgers, once it is ordered. Negative if they will have run out of work before. */
    double queueMillis(int roundMillis) {
        return sumOf(costByRound) * recentBusyMillis / Math.max(1, recentCost) - ROUNDS_UNDER_WAY * roundMillis;
    }

    private static double sumOf(Map<Long, Long> costs) {
        return costs.values().stream().mapToDouble(Long::doubleValue).sum();
    }
}
