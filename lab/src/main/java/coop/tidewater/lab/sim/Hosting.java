package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Contention;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The kind of hosts that the nodes' machines run on. Journal 586 has the measurements, and the fit. */
enum Hosting {
    /** Every node has its four cores to itself. */
    QUIET,

    /** Rented machines: all lose a little of their processor, and one in fifteen is starved. */
    BUSY;

    private static final double[] QUANTILES = {0, 0.10, 0.50, 0.75, 0.90, 0.95, 1};

    /** The share of the processor that the host keeps back, at each of those quantiles of the machines. */
    private static final double[] STOLEN_SHARES = {0, 0.01, 0.04, 0.10, 0.19, 0.32, 0.43};

    private static final double PACKET_MICROS = 85;
    private static final double WAKE_UP_MICROS = 6_000;

    Contention drawContention(RandomGenerator random) {
        return this == QUIET
                ? Contention.NONE
                : new Contention(stolenShareAt(random.nextDouble()), PACKET_MICROS, WAKE_UP_MICROS);
    }

    static double stolenShareAt(double quantile) {
        int above = 1;
        while (QUANTILES[above] < quantile) {
            above++;
        }
        double part = (quantile - QUANTILES[above - 1]) / (QUANTILES[above] - QUANTILES[above - 1]);
        return STOLEN_SHARES[above - 1] + part * (STOLEN_SHARES[above] - STOLEN_SHARES[above - 1]);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
