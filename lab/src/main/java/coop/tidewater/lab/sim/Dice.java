package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Shuffles;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The draws that a random plan is made of. */
record Dice(RandomGenerator random) {
    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    int from(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    int oneOf(int... values) {
        return values[random.nextInt(values.length)];
    }

    <T> T oneOf(T[] values) {
        return values[random.nextInt(values.length)];
    }

    /** Each order of magnitude is as likely as the next. */
    double scale(double least, double most) {
        return least * StrictMath.pow(most / least, random.nextDouble());
    }

    long micros(double leastSeconds, double mostSeconds) {
        return Micros.ofSeconds(scale(leastSeconds, mostSeconds));
    }

    List<Integer> shuffled(int nodes) {
        return Arrays.stream(Shuffles.of(nodes, random)).boxed().toList();
    }
}
