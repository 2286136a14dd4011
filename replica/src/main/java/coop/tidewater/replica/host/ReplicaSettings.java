package coop.tidewater.replica.host;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.create.DoubleSignGuard;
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
        int listeningMillis) {

    public ReplicaSettings(
            IntFunction<Rules> rules, IntFunction<Pace> pace, ReplayLimit replayLimit, long mempoolBytes) {
        this(rules, pace, replayLimit, mempoolBytes, DoubleSignGuard.LISTENING_MILLIS);
    }

    public static ReplicaSettings standard(
            int eventMillis,
            long uplinkBytesPerSecond,
            boolean sharesChecking,
            ReplayLimit replayLimit,
            long mempoolBytes) {
        return new ReplicaSettings(
                Rules::standard,
                size -> Pace.of(
                        size,
                        eventMillis > 0 ? eventMillis : Pace.usualEventMillis(size),
                        uplinkBytesPerSecond,
                        sharesChecking),
                replayLimit,
                mempoolBytes);
    }

    public Rules rulesOf(Roster roster) {
        return rules.apply(roster.size());
    }

    public Pace paceOf(Roster roster) {
        return pace.apply(roster.size());
    }
}
