package coop.tidewater.lab.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws rank k = 1, 2, ... with weight k^-exponent, and returns k - 1. Immutable. */
public final class Zipf {
    private final double[] cumulativeWeights;

    public Zipf(int ranks, double exponent) {
        cumulativeWeights = new double[ranks];
        Arrays.setAll(cumulativeWeights, index -> StrictMath.pow(index + 1, -exponent));
        for (int index = 1; index < ranks; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    public int draw(RandomGenerator random) {
        double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
        int found = Arrays.binarySearch(cumulativeWeights, point);
        return found >= 0 ? found : -found - 1;
    }
}
