package coop.tidewater.replica.host;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.protocol.roster.Roster;
import java.util.function.IntFunction;

/**
 * @param rules for a roster of a given size, and the same on every node of a network
 * @param pace for a roster of a given size
 * @param mempoolBytes the memory for actions that wait for their receipts
 */
public record ReplicaSettings(
        IntFunction<Rules> rules, IntFunction<Pace> pace, Memo memo, ReplayLimit replayLimit, long mempoolBytes) {
    /** What a node with the shipped heap has. */
    private static final long USUAL_MEMPOOL_BYTES = 384 << 20;

    public ReplicaSettings(IntFunction<Rules> rules, IntFunction<Pace> pace, Memo memo, ReplayLimit replayLimit) {
        this(rules, pace, memo, replayLimit, USUAL_MEMPOOL_BYTES);
    }

    public ReplicaSettings withMempool(long bytes) {
        return new ReplicaSettings(rules, pace, memo, replayLimit, bytes);
    }

    public static ReplicaSettings standard(
            int eventMillis, long uplinkBytesPerSecond, boolean sharesChecking, ReplayLimit replayLimit) {
        return new ReplicaSettings(
                Rules::standard,
                size -> Pace.of(
                        size,
                        eventMillis > 0 ? eventMillis : Pace.usualEventMillis(size),
                        uplinkBytesPerSecond,
                        sharesChecking),
                Memo.NONE,
                replayLimit);
    }

    public Rules rulesOf(Roster roster) {
        return rules.apply(roster.size());
    }

    public Pace paceOf(Roster roster) {
        return pace.apply(roster.size());
    }
}
