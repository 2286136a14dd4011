package coop.tidewater.lab.report;

import coop.tidewater.lab.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** What one node used over a run, as samples of running totals, oldest first. */
public record NodeUsage(List<Sample> samples) {
    private static final double LEAST_CORES_WORTH_TELLING = 0.005;
    private static final double BYTES_PER_MEGABYTE = 1e6;
    private static final double BYTES_PER_MEGABIT = BYTES_PER_MEGABYTE / Byte.SIZE;

    /** Over all of a node's processes. {@code sentBytes} and {@code receivedBytes} are those exchanged with other nodes. */
    public record Totals(double cpuSeconds, double sentBytes, double receivedBytes, double bytesToClients) {
        public static final Totals NONE = new Totals(0, 0, 0, 0);

        public Totals plus(Totals other) {
            return new Totals(
                    cpuSeconds + other.cpuSeconds,
                    sentBytes + other.sentBytes,
                    receivedBytes + other.receivedBytes,
                    bytesToClients + other.bytesToClients);
        }
    }

    /** All that follows {@code restarts} is the present process's alone. */
    public record Sample(
            double seconds,
            Totals totals,
            int restarts,
            boolean isHalted,
            boolean isServing,
            double eventsCreated,
            double residentBytes,
            double diskBytes,
            Map<String, Double> threadSeconds,
            double pausedSeconds) {}

    /** Means over the phase with the highest rate, but the peak of memory over all of the run, and the disk at each phase's end. */
    public record Cost(
            double cores,
            double residentMegabytes,
            double megabitsOut,
            double megabitsIn,
            double megabitsToClients,
            Map<String, Double> coresByThread,
            double pausedShare,
            List<Double> diskMegabytesByPhase) {}

    /** @param endSeconds when the load had drained: what the checks cost after that is left out */
    public Cost cost(Workload workload, double endSeconds) {
        double fromSeconds = workload.startSeconds(workload.peakPhase());
        double toSeconds = workload.startSeconds(workload.peakPhase() + 1);
        return new Cost(
                rate(sample -> sample.totals().cpuSeconds(), fromSeconds, toSeconds),
                samples.stream()
                                .filter(sample -> sample.seconds() <= endSeconds)
                                .mapToDouble(Sample::residentBytes)
                                .max()
                                .orElse(0)
                        / BYTES_PER_MEGABYTE,
                rate(sample -> sample.totals().sentBytes(), fromSeconds, toSeconds) / BYTES_PER_MEGABIT,
                rate(sample -> sample.totals().receivedBytes(), fromSeconds, toSeconds) / BYTES_PER_MEGABIT,
                rate(sample -> sample.totals().bytesToClients(), fromSeconds, toSeconds) / BYTES_PER_MEGABIT,
                coresByThread(fromSeconds, toSeconds),
                Math.max(0, rate(Sample::pausedSeconds, fromSeconds, toSeconds)),
                IntStream.rangeClosed(1, workload.phases().size())
                        .mapToObj(phase -> samples.isEmpty()
                                ? 0
                                : lastBefore(workload.startSeconds(phase)).diskBytes() / BYTES_PER_MEGABYTE)
                        .toList());
    }

    /** From a fault's end until the first sample that is sure to show an event made since, so never too little. Infinite if none does. */
    public double secondsToVote(double endSeconds) {
        if (samples.isEmpty()) {
            return Double.POSITIVE_INFINITY;
        }
        int restartsBefore = lastBefore(endSeconds).restarts();
        double eventsBefore = firstAfter(endSeconds).eventsCreated();
        return samples.stream()
                .filter(sample -> sample.seconds() >= endSeconds)
                .filter(sample -> sample.eventsCreated() > (sample.restarts() > restartsBefore ? 0 : eventsBefore))
                .mapToDouble(sample -> sample.seconds() - endSeconds)
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** A node that answered at that time may only have relayed. This is when it first said, from then on, that it serves by itself. */
    public double servingFrom(double seconds) {
        return samples.stream()
                .filter(sample -> sample.seconds() >= seconds && sample.isServing())
                .mapToDouble(Sample::seconds)
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    public boolean wasHaltedAfter(double seconds) {
        return samples.stream().anyMatch(sample -> sample.seconds() >= seconds && sample.isHalted());
    }

    public int restartsAfter(double seconds) {
        return samples.isEmpty()
                ? 0
                : samples.getLast().restarts() - lastBefore(seconds).restarts();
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
                : (firstAfter(toSeconds).totals().receivedBytes()
                                - lastBefore(fromSeconds).totals().receivedBytes())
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
