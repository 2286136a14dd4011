package coop.tidewater.lab.sim.cpu;

import java.util.random.RandomGenerator;

/**
 * What others take of one machine's processor.
 *
 * @param stolenShare the share of the time for which the host stalls the whole machine
 * @param packetMicros what the kernel and the virtual network spend on a packet and its acknowledgement, in or out
 * @param wakeUpMicros how long a thread that wakes waits for a core, on average, when all are busy
 */
public record Contention(double stolenShare, double packetMicros, double wakeUpMicros) {
    public static final Contention NONE = new Contention(0, 0, 0);

    /** A stall's length is spread evenly between these, on a scale of ratios. */
    private static final double SHORTEST_STALL_MICROS = 2_000;

    private static final double LONGEST_STALL_MICROS = 400_000;

    private static final double STALL_RATIO = LONGEST_STALL_MICROS / SHORTEST_STALL_MICROS;
    private static final double MEAN_STALL_MICROS =
            (LONGEST_STALL_MICROS - SHORTEST_STALL_MICROS) / StrictMath.log(STALL_RATIO);

    long drawStallMicros(RandomGenerator random) {
        return Math.round(SHORTEST_STALL_MICROS * StrictMath.pow(STALL_RATIO, random.nextDouble()));
    }

    /** @param load the share of the cores that are busy */
    long drawWakeUpMicros(double load, RandomGenerator random) {
        return Math.round(wakeUpMicros * load * load * random.nextExponential());
    }

    /** From the end of one stall to the start of the next. */
    long drawGapMicros(RandomGenerator random) {
        double meanMicros = MEAN_STALL_MICROS * (1 - stolenShare) / stolenShare;
        return Math.round(-meanMicros * StrictMath.log(1 - random.nextDouble()));
    }
}
