package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.time.Micros;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** A distribution of waits. One that was given up counts as infinite. */
final class Spread {
    private static final int SIGNIFICANT_DIGITS = 3;

    private final Histogram millis = new PackedHistogram(SIGNIFICANT_DIGITS);
    private long givenUp;

    void record(long micros) {
        if (micros == Micros.NEVER) {
            givenUp++;
        } else {
            millis.recordValue(Math.ceilDiv(micros, Micros.PER_MILLI));
        }
    }

    void add(Spread other) {
        millis.add(other.millis);
        givenUp += other.givenUp;
    }

    long offered() {
        return receipted() + givenUp;
    }

    long receipted() {
        return millis.getTotalCount();
    }

    double millisAt(double percentile) {
        double amongReceipted = percentile * offered() / Math.max(1, receipted());
        return givenUp > 0 && amongReceipted > 100
                ? Double.POSITIVE_INFINITY
                : (double) millis.getValueAtPercentile(amongReceipted);
    }
}
