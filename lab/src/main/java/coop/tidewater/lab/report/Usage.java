package coop.tidewater.lab.report;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** What one node used over a run, as samples of running totals, oldest first. */
public record Usage(List<Sample> samples) {
    private static final double LEAST_CORES_WORTH_TELLING = 0.005;
    private static final double BYTES_PER_MEGABYTE = 1e6;
    private static final double BYTES_PER_MEGABIT = BYTES_PER_MEGABYTE / Byte.SIZE;

    /** The bytes are those exchanged with other nodes. The seconds by thread and paused are the present process's alone. */
    public record Sample(
            double seconds,
            double cpuSeconds,
            double residentBytes,
            double sentBytes,
            double receivedBytes,
            Map<String, Double> threadSeconds,
            double pausedSeconds) {
        public static final Sample NONE = new Sample(0, 0, 0, 0, 0, Map.of(), 0);

        /** With the totals of the node's earlier processes added. */
        public Sample after(Sample earlier) {
            return new Sample(
                    seconds,
                    cpuSeconds + earlier.cpuSeconds,
                    residentBytes,
                    sentBytes + earlier.sentBytes,
                    receivedBytes + earlier.receivedBytes,
                    threadSeconds,
                    pausedSeconds);
        }
    }

    /** Means over one stretch of the run, but the peak of memory over all of it. */
    public record Cost(
            double cores,
            double residentMegabytes,
            double megabitsOut,
            double megabitsIn,
            Map<String, Double> coresByThread,
            double pausedShare) {}

    public Cost cost(double fromSeconds, double toSeconds) {
        return new Cost(
                rate(Sample::cpuSeconds, fromSeconds, toSeconds),
                samples.stream().mapToDouble(Sample::residentBytes).max().orElse(0) / BYTES_PER_MEGABYTE,
                rate(Sample::sentBytes, fromSeconds, toSeconds) / BYTES_PER_MEGABIT,
                rate(Sample::receivedBytes, fromSeconds, toSeconds) / BYTES_PER_MEGABIT,
                coresByThread(fromSeconds, toSeconds),
                Math.max(0, rate(Sample::pausedSeconds, fromSeconds, toSeconds)));
    }

    private Map<String, Double> coresByThread(double fromSeconds, double toSeconds) {
        var cores = new TreeMap<String, Double>();
        for (String name : samples.isEmpty()
                ? Set.<String>of()
                : firstAfter(toSeconds).threadSeconds().keySet()) {
            cores.put(name, rate(sample -> sample.threadSeconds().getOrDefault(name, 0.0), fromSeconds, toSeconds));
        }
        cores.values().removeIf(used -> used < LEAST_CORES_WORTH_TELLING);
        return cores;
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
