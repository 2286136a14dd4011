package coop.tidewater.lab.wan;

/** The target's wide-area network: eight sites, with node i at site i mod 8. */
public final class Sites {
    public static final int COUNT = 8;
    public static final double LOSS = 0.001;
    /** The cap on a node's traffic with other nodes, each way. */
    public static final double NODE_MEGABITS_PER_SECOND = 200;

    /** Symmetric, and no detour is shorter than the direct way. The mean is 86 ms. */
    private static final int[][] ROUND_TRIP_MILLIS = {
        {20, 40, 60, 80, 100, 120, 140, 160},
        {40, 20, 40, 70, 90, 110, 130, 150},
        {60, 40, 20, 60, 80, 100, 120, 140},
        {80, 70, 60, 20, 50, 90, 110, 130},
        {100, 90, 80, 50, 20, 70, 100, 120},
        {120, 110, 100, 90, 70, 20, 60, 100},
        {140, 130, 120, 110, 100, 60, 20, 50},
        {160, 150, 140, 130, 120, 100, 50, 20},
    };

    private Sites() {}

    public static int of(int node) {
        return node % COUNT;
    }

    public static int roundTripMillis(int node, int otherNode) {
        return ROUND_TRIP_MILLIS[of(node)][of(otherNode)];
    }
}
