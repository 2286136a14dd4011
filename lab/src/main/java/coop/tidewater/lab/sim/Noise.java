package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.time.Micros;
import java.util.random.RandomGenerator;

/**
 * What keeps real machines out of step with each other.
 *
 * @param scatterMicros the nodes' first starts are spread over this long
 * @param restartMicros from a later start of the process until its replica runs
 * @param speedRatio of the fastest processor to the slowest; the reference is halfway, on a scale of ratios
 * @param workPerPauseMicros the mean processor time between two pauses of the garbage collector
 * @param skewMillis a wall clock is off by up to this much, either way
 */
record Noise(long scatterMicros, long restartMicros, double speedRatio, long workPerPauseMicros, int skewMillis) {
    /** Like machines that start at once, and exactly when a test's script says. */
    static final Noise NONE = new Noise(0, 0, 1, Long.MAX_VALUE / 2, 0);

    static final Noise TARGET = new Noise(Micros.ofMillis(500), Micros.ofSeconds(11), 2, Micros.ofSeconds(10), 10);

    /** A pause copies the young part of the graph, whose events have a row for each seat. */
    private static final long PAUSE_MICROS = Micros.ofMillis(10);

    private static final long PAUSE_MICROS_PER_SEAT = 147;

    double drawSlowness(RandomGenerator random) {
        return StrictMath.pow(speedRatio, random.nextDouble() - 0.5);
    }

    int drawSkewMillis(RandomGenerator random) {
        return random.nextInt(-skewMillis, skewMillis + 1);
    }

    Processor.Pauses pauses(int seats, RandomGenerator random) {
        return new Processor.Pauses(
                () -> around(workPerPauseMicros, random),
                () -> around(PAUSE_MICROS + seats * PAUSE_MICROS_PER_SEAT, random));
    }

    /** From half of the mean to one and a half times. */
    static long around(long mean, RandomGenerator random) {
        return mean / 2 + random.nextLong(mean + 1);
    }
}
