package coop.tidewater.replica.host;

import java.util.Arrays;

/** The mean of the middle third of the newest samples. A third of them may be anything. */
final class TrimmedMean {
    private final long[] samples;
    private long count;
    private double mean;

    TrimmedMean(int samplesKept) {
        samples = new long[samplesKept];
    }

    void add(long sample) {
        samples[(int) (count++ % samples.length)] = sample;
        mean = of(Arrays.copyOf(samples, (int) Math.min(count, samples.length)));
    }

    /** It sorts the array. */
    static double of(long[] values) {
        Arrays.sort(values);
        int third = values.length / 3;
        return Arrays.stream(values, third, values.length - third)
                .asDoubleStream()
                .average()
                .orElseThrow();
    }

    /** Zero before the first sample. */
    double get() {
        return mean;
    }
}
