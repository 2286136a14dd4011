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
        long[] sorted = Arrays.copyOf(samples, (int) Math.min(count, samples.length));
        Arrays.sort(sorted);
        int third = sorted.length / 3;
        mean = Arrays.stream(sorted, third, sorted.length - third)
                .asDoubleStream()
                .average()
                .orElseThrow();
    }

    /** Zero before the first sample. */
    double get() {
        return mean;
    }
}
