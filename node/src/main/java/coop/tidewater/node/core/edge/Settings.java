package coop.tidewater.node.core.edge;

import coop.tidewater.hashgraph.Rules;
import coop.tidewater.hashgraph.store.Memo;
import coop.tidewater.protocol.roster.Roster;
import java.util.function.IntFunction;

/**
 * @param rules for a roster of a given size, and the same on every node of a network
 * @param pace for a roster of a given size
 */
public record Settings(IntFunction<Rules> rules, IntFunction<Pace> pace, Memo memo, ReplayLimit replayLimit) {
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
