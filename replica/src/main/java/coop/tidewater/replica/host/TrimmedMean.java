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
        int held = (int) Math.min(count, samples.length);
        mean = of(Arrays.copyOf(samples, held), held / 3);
    }

    /** Without so many at each end. It sorts the array. */
    static double of(long[] values, int trimmed) {
        Arrays.sort(values);
        return Arrays.stream(values, trimmed, values.length - trimmed)
                .asDoubleStream()
                .average()
                .orElseThrow();
    }

    /** Zero before the first sample. */
    double get() {
        return mean;
    }
}
