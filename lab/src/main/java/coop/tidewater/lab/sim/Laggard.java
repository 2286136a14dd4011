package coop.tidewater.lab.sim;

import coop.tidewater.replica.host.Progress;
import java.util.Comparator;
import java.util.List;

/**
 * A node on a shared host whose events are behind, and what it waits for.
 *
 * @param inputs that wait for its replica's thread
 * @param tunnelKb that wait for its host's tunnel
 */
record Laggard(
        int node,
        long stolenPercent,
        long loadPercent,
        long roundsBehind,
        long blocksBehind,
        int eventsWaiting,
        int inputs,
        long tunnelKb) {
    private static final int SHOWN = 3;

    /** The last of the supermajority that is furthest on, and those just before it. */
    static List<Laggard> holdingUp(World world) {
        long highestRound = world.highestRound();
        int needed = world.genesis().roster().supermajority();
        return world.machines().stream()
                .filter(machine -> machine.isAwake() && machine.host().isPresent())
                .sorted(Comparator.comparingLong(
                        machine -> -machine.sendMonitor().highestRound()))
                .limit(needed)
                .skip(needed - SHOWN)
                .filter(machine -> machine.sendMonitor().highestRound() < highestRound)
                .map(machine -> of(machine, highestRound))
                .toList();
    }

    private static Laggard of(Machine machine, long highestRound) {
        Progress progress = machine.progress().orElseThrow();
        return new Laggard(
                machine.id(),
                Math.round(100 * machine.contention().stolenShare()),
                Math.round(100 * machine.host().orElseThrow().load()),
                highestRound - progress.round(),
                progress.networkHeight() - machine.ledger().certified().height(),
                progress.eventsWaiting(),
                machine.process().orElseThrow().replicaThread().backlog(),
                machine.host().orElseThrow().tunnel().queuedBytes() / 1_000);
    }
}
