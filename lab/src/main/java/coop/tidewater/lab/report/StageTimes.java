package coop.tidewater.lab.report;

import coop.tidewater.node.metrics.StageTimer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The nodes' histograms of the stages of the wait.
 *
 * @param counts for each stage, how many sampled actions took at most so many milliseconds
 */
public record StageTimes(Map<String, Map<Long, Long>> counts) {
    public static final StageTimes NONE = new StageTimes(Map.of());

    private static final long UNBOUNDED = Long.MAX_VALUE;
    private static final Pattern BUCKET =
            Pattern.compile("commons_wait_stage_seconds_bucket\\{stage=\"(\\w+)\",le=\"([^\"]+)\"} (\\d+)");

    public record Percentiles(double p50, double p99) {}

    public static StageTimes in(String metrics) {
        Map<String, Map<Long, Long>> counts = new HashMap<>();
        BUCKET.matcher(metrics).results().forEach(line -> {
            long millis =
                    line.group(2).equals("+Inf") ? UNBOUNDED : Math.round(1e3 * Double.parseDouble(line.group(2)));
            counts.computeIfAbsent(line.group(1), _ -> new HashMap<>()).put(millis, Long.parseLong(line.group(3)));
        });
        return new StageTimes(counts);
    }

    public StageTimes plus(StageTimes other) {
        return plus(other, 1);
    }

    public StageTimes minus(StageTimes other) {
        return plus(other, -1);
    }

    private StageTimes plus(StageTimes other, int factor) {
        Map<String, Map<Long, Long>> sum = new HashMap<>();
        counts.forEach((stage, buckets) -> sum.put(stage, new HashMap<>(buckets)));
        other.counts.forEach((stage, buckets) -> buckets.forEach((millis, count) ->
                sum.computeIfAbsent(stage, _ -> new HashMap<>()).merge(millis, factor * count, Long::sum)));
        return new StageTimes(sum);
    }

    /** In the stages' order, and without those of which nothing was sampled. */
    Map<String, Percentiles> percentiles() {
        Map<String, Percentiles> byStage = new LinkedHashMap<>();
        for (StageTimer.Stage stage : StageTimer.Stage.values()) {
            Map<Long, Long> buckets = counts.getOrDefault(stage.label(), Map.of());
            long total = buckets.getOrDefault(UNBOUNDED, 0L);
            if (total > 0) {
                byStage.put(
                        stage.label(),
                        new Percentiles(millisAt(0.5 * total, buckets), millisAt(0.99 * total, buckets)));
            }
        }
        return byStage;
    }

    /** Takes the samples of a bucket to be spread evenly over it. */
    private static double millisAt(double rank, Map<Long, Long> buckets) {
        Map.Entry<Long, Long> below = Map.entry(0L, 0L);
        for (Map.Entry<Long, Long> bucket :
                new TreeMap<>(buckets).headMap(UNBOUNDED).entrySet()) {
            if (bucket.getValue() >= rank) {
                double part = (rank - below.getValue()) / (bucket.getValue() - below.getValue());
                return below.getKey() + part * (bucket.getKey() - below.getKey());
            }
            below = bucket;
        }
        return Double.POSITIVE_INFINITY;
    }
}
