package coop.tidewater.lab.report;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** What one node used over a run, as samples of running totals, oldest first. */
public record Usage(List<Sample> samples) {
    private static final double BYTES_PER_MEGABYTE = 1e6;
    private static final double BYTES_PER_MEGABIT = BYTES_PER_MEGABYTE / Byte.SIZE;

    /** The bytes are those exchanged with other nodes. */
    public record Sample(
            double seconds, double cpuSeconds, double residentBytes, double sentBytes, double receivedBytes) {
        public static final Sample NONE = new Sample(0, 0, 0, 0, 0);

        /** With the totals of the node's earlier processes added. */
        public Sample after(Sample earlier) {
            return new Sample(
                    seconds,
                    cpuSeconds + earlier.cpuSeconds,
                    residentBytes,
                    sentBytes + earlier.sentBytes,
                    receivedBytes + earlier.receivedBytes);
        }
    }

    /** Means over one stretch of the run, but the peak of memory over all of it. */
    public record Cost(double cores, double residentMegabytes, double megabitsOut, double megabitsIn) {}

    public Cost cost(double fromSeconds, double toSeconds) {
        return new Cost(
                rate(Sample::cpuSeconds, fromSeconds, toSeconds),
                samples.stream().mapToDouble(Sample::residentBytes).max().orElse(0) / BYTES_PER_MEGABYTE,
                rate(Sample::sentBytes, fromSeconds, toSeconds) / BYTES_PER_MEGABIT,
                rate(Sample::receivedBytes, fromSeconds, toSeconds) / BYTES_PER_MEGABIT);
    }

    /** From the last sample before one time to the first after the other, so never too little. */
    public double megabytesReceived(double fromSeconds, double toSeconds) {
        return samples.isEmpty()
                ? 0
                : (firstAfter(toSeconds).receivedBytes()
                                - lastBefore(fromSeconds).receivedBytes())
                        / BYTES_PER_MEGABYTE;
    }

    private double rate(ToDoubleFunction<Sample> total, double fromSeconds, double toSeconds) {
        return samples.isEmpty()
                ? 0
                : (interpolate(total, toSeconds) - interpolate(total, fromSeconds)) / (toSeconds - fromSeconds);
    }

    private double interpolate(ToDoubleFunction<Sample> total, double seconds) {
        Sample before = lastBefore(seconds);
        Sample after = firstAfter(seconds);
        double gap = after.seconds() - before.seconds();
        double weight = gap > 0 ? (seconds - before.seconds()) / gap : 0;
        return total.applyAsDouble(before) + weight * (total.applyAsDouble(after) - total.applyAsDouble(before));
    }

    private Sample lastBefore(double seconds) {
        return samples.reversed().stream()
                .filter(sample -> sample.seconds() <= seconds)
                .findFirst()
                .orElse(samples.getFirst());
    }

    private Sample firstAfter(double seconds) {
        return samples.stream()
                .filter(sample -> sample.seconds() >= seconds)
                .findFirst()
                .orElse(samples.getLast());
    }
}
