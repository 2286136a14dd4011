package coop.tidewater.node.core.edge;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.protocol.roster.Roster;
import java.util.function.IntFunction;

/**
 * @param rules for a roster of a given size, and the same on every node of a network
 * @param pace for a roster of a given size
 * @param mempoolBytes the memory for actions that wait for their receipts
 */
public record Settings(
        IntFunction<Rules> rules, IntFunction<Pace> pace, Memo memo, ReplayLimit replayLimit, long mempoolBytes) {
    /** What a node with the shipped heap has. */
    private static final long USUAL_MEMPOOL_BYTES = 384 << 20;

    public Settings(IntFunction<Rules> rules, IntFunction<Pace> pace, Memo memo, ReplayLimit replayLimit) {
        this(rules, pace, memo, replayLimit, USUAL_MEMPOOL_BYTES);
    }

    public Settings withMempool(long bytes) {
        return new Settings(rules, pace, memo, replayLimit, bytes);
    }

    public static Settings standard(
            int leastEventMillis, long uplinkBytesPerSecond, boolean sharesChecking, ReplayLimit replayLimit) {
        return new Settings(
                Rules::standard,
                size -> Pace.of(
                        size,
                        Math.max(leastEventMillis, Pace.usualEventMillis(size)),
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
