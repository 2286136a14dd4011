package coop.tidewater.lab.sim.cpu;

import java.util.random.RandomGenerator;

/**
 * What others take of one machine's processor.
 *
 * @param stolenShare the share of the time for which the host stalls the whole machine
 * @param stalls how long each of those lasts
 * @param packetMicros what the kernel and the virtual network spend on a packet and its acknowledgement, in or out
 * @param wakeUpMicros how long a thread that wakes waits for a core, on average, when all are busy
 */
public record Contention(double stolenShare, Stalls stalls, double packetMicros, double wakeUpMicros) {
    public static final Contention NONE = new Contention(0, Stalls.LONG, 0, 0);

    /** A stall's length is spread evenly between two limits, on a scale of ratios. */
    public enum Stalls {
        LONG(2_000, 400_000),
        SLICES(10_000, 50_000);

        private final double shortestMicros;
        private final double longestMicros;

        Stalls(double shortestMicros, double longestMicros) {
            this.shortestMicros = shortestMicros;
            this.longestMicros = longestMicros;
        }

        double meanMicros() {
            return (longestMicros - shortestMicros) / StrictMath.log(longestMicros / shortestMicros);
        }
    }

    long drawStallMicros(RandomGenerator random) {
        double ratio = stalls.longestMicros / stalls.shortestMicros;
        return Math.round(stalls.shortestMicros * StrictMath.pow(ratio, random.nextDouble()));
    }

    /** @param load the share of the cores that are busy */
    long drawWakeUpMicros(double load, RandomGenerator random) {
        return Math.round(wakeUpMicros * load * load * random.nextExponential());
    }

    /** From the end of one stall to the start of the next. */
    long drawGapMicros(RandomGenerator random) {
        double meanMicros = stalls.meanMicros() * (1 - stolenShare) / stolenShare;
        return Math.round(-meanMicros * StrictMath.log(1 - random.nextDouble()));
    }
}
