package coop.tidewater.replica.host;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.tree.MemoryBudget;
import coop.tidewater.protocol.roster.Roster;
import java.util.function.IntFunction;

/**
 * @param rules for a roster of a given size, and the same on every node of a network
 * @param pace for a roster of a given size
 * @param mempoolBytes the memory for actions that wait for their receipts
 * @param listeningMillis how long a node that may be a copy listens for its original
 */
public record ReplicaSettings(
        IntFunction<Rules> rules,
        IntFunction<Pace> pace,
        ReplayLimit replayLimit,
        long mempoolBytes,
        MemoryBudget memory,
        int listeningMillis) {
    /** Time for a running copy to take back the links that this one has taken from it, and to sign again. It may wait 6 s before it dials. */
    public static final int LISTENING_MILLIS = 15_000;

    public ReplicaSettings(
            IntFunction<Rules> rules,
            IntFunction<Pace> pace,
            ReplayLimit replayLimit,
            long mempoolBytes,
            MemoryBudget memory) {
        this(rules, pace, replayLimit, mempoolBytes, memory, LISTENING_MILLIS);
    }

    public static ReplicaSettings standard(
            int eventMillis,
            long uplinkBytesPerSecond,
            boolean sharesChecking,
            ReplayLimit replayLimit,
            long mempoolBytes,
            MemoryBudget memory) {
        return new ReplicaSettings(
                Rules::standard,
                size -> Pace.of(
                        size,
                        eventMillis > 0 ? eventMillis : Pace.usualEventMillis(size),
                        uplinkBytesPerSecond,
                        sharesChecking),
                replayLimit,
                mempoolBytes,
                memory);
    }

    public Rules rulesOf(Roster roster) {
        return rules.apply(roster.size()).under(roster);
    }

    public Pace paceOf(Roster roster) {
        return pace.apply(roster.size());
    }
}
