package coop.tidewater.lab.wan;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The state of the network at one moment. Its ends are the nodes, and {@link #CLIENTS}, whose traffic only a slowed
 * node's own link affects.
 *
 * @param partitions sets of nodes, each cut off from all other nodes
 */
public record NetworkState(boolean wide, Map<Integer, Slowdown> slowed, List<Set<Integer>> partitions) {
    public static final int CLIENTS = -1;
    private static final double NANOS_PER_MILLI = 1e6;
    private static final Slowdown NOT_SLOWED = new Slowdown(0, 0, Double.POSITIVE_INFINITY);

    /** More delay and loss on what a node sends, and a cap on its link each way. */
    public record Slowdown(double delayMillis, double loss, double megabitsPerSecond) {}

    public static NetworkState calm(boolean wide) {
        return new NetworkState(wide, Map.of(), List.of());
    }

    public boolean isCut(int from, int to) {
        if (from == CLIENTS || to == CLIENTS) {
            return false;
        }
        for (Set<Integer> side : partitions) {
            if (side.contains(from) != side.contains(to)) {
                return true;
            }
        }
        return false;
    }

    /** The size of the largest group of running nodes that all reach one another. */
    public int largestConnected(int nodes, Set<Integer> down) {
        Set<Integer> running = new HashSet<>(IntStream.range(0, nodes).boxed().toList());
        running.removeAll(down);
        return running.stream()
                .mapToInt(node -> (int)
                        running.stream().filter(other -> !isCut(node, other)).count())
                .max()
                .orElse(0);
    }

    /** The cap on a node's link, each way. */
    double megabitsPerSecondOf(int node) {
        double cap = wide ? Sites.NODE_MEGABITS_PER_SECOND : Double.POSITIVE_INFINITY;
        return Math.min(cap, slowed.getOrDefault(node, NOT_SLOWED).megabitsPerSecond());
    }

    Route route(int from, int to) {
        boolean crossesSites = wide && from != CLIENTS && to != CLIENTS;
        double oneWayMillis = crossesSites ? Sites.roundTripMillis(from, to) / 2.0 : 0;
        double cap = crossesSites ? Sites.NODE_MEGABITS_PER_SECOND : Double.POSITIVE_INFINITY;
        Slowdown sender = slowed.getOrDefault(from, NOT_SLOWED);
        Slowdown receiver = slowed.getOrDefault(to, NOT_SLOWED);
        return new Route(
                isCut(from, to),
                (long) ((oneWayMillis + sender.delayMillis()) * NANOS_PER_MILLI),
                (long) ((2 * oneWayMillis + sender.delayMillis() + receiver.delayMillis()) * NANOS_PER_MILLI),
                1 - (1 - (crossesSites ? Sites.LOSS : 0)) * (1 - sender.loss()),
                Math.min(cap, sender.megabitsPerSecond()),
                Math.min(cap, receiver.megabitsPerSecond()));
    }
}
