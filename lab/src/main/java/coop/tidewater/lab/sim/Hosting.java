package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Contention;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The kind of hosts that the nodes' machines run on. Journal 586 and v4-throttled-hosts have the measurements, and the fits. */
enum Hosting {
    /** Every node has its four cores to itself. */
    QUIET,

    /** Rented machines: all lose a little of their processor, and one in fifteen is starved. */
    BUSY,

    /** Rented machines on a bad day: none stalls for long, but a tenth lose over a third of their processor, in slices. */
    THROTTLED,
    /**
     * The same with two nodes on each machine, which also pay for falling behind and for starting cold. However few the nodes are, each has
     * the work of one among 300, and some are on the worst host.
     */
    SHARED;

    private static final int FULL_SIZE = 300;

    private static final double[] QUANTILES = {0, 0.10, 0.50, 0.75, 0.90, 0.95, 1};

    /** The share of the processor that the host keeps back, at each of those quantiles of the machines. */
    private static final double[] STOLEN_SHARES = {0, 0.01, 0.04, 0.10, 0.19, 0.32, 0.43};

    private static final double[] THROTTLED_SHARES = {0, 0.01, 0.07, 0.19, 0.36, 0.45, 0.56};

    private static final double[] SHARED_SHARES = {0, 0.01, 0.07, 0.19, 0.38, 0.46, 0.61};

    private static final double PACKET_MICROS = 85;
    private static final double SHARED_PACKET_MICROS = 55;
    private static final double SHARED_BYTE_MICROS = 0.0075;
    private static final double WAKE_UP_MICROS = 6_000;
    private static final double BYTE_MICROS = 0.022;
    private static final double REPLICA_SLOWNESS = 1.5;

    Contention drawContention(RandomGenerator random) {
        return this == QUIET ? Contention.NONE : contentionAt(random.nextDouble());
    }

    Contention contentionAt(double quantile) {
        return switch (this) {
            case QUIET -> Contention.NONE;
            case BUSY -> new Contention(stolenShareAt(quantile), Contention.Stalls.LONG, PACKET_MICROS, WAKE_UP_MICROS);
            case SHARED ->
                new Contention(stolenShareAt(quantile), Contention.Stalls.SLICES, SHARED_PACKET_MICROS, WAKE_UP_MICROS);
            case THROTTLED ->
                new Contention(stolenShareAt(quantile), Contention.Stalls.SLICES, PACKET_MICROS, WAKE_UP_MICROS);
        };
    }

    /** What the kernel and the virtual network spend on a byte, in or out, on one thread that it must pass. */
    double byteMicros() {
        return this == SHARED ? SHARED_BYTE_MICROS : this == THROTTLED ? BYTE_MICROS : 0;
    }

    /** How many times as long as {@link Costs} says the replica's thread takes. */
    double replicaSlowness() {
        return isThrottled() ? REPLICA_SLOWNESS : 1;
    }

    /** For how many peers each one stands, in what its messages and events cost. */
    double scale(int nodes) {
        return this == SHARED ? Math.max(1, (double) FULL_SIZE / nodes) : 1;
    }

    private boolean isThrottled() {
        return this == THROTTLED || this == SHARED;
    }

    private double stolenShareAt(double quantile) {
        double[] shares = this == SHARED ? SHARED_SHARES : this == THROTTLED ? THROTTLED_SHARES : STOLEN_SHARES;
        int above = 1;
        while (QUANTILES[above] < quantile) {
            above++;
        }
        double part = (quantile - QUANTILES[above - 1]) / (QUANTILES[above] - QUANTILES[above - 1]);
        return shares[above - 1] + part * (shares[above] - shares[above - 1]);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
