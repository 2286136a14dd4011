package coop.tidewater.lab.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.crowd.Performance;
import coop.tidewater.lab.crowd.Tally;
import coop.tidewater.lab.crowd.Waits;
import coop.tidewater.lab.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A run's result, field for field as it is written in JSON. lab/WORKLOADS.md explains each. */
public record Report(
        String workload,
        int nodes,
        Map<String, Object> options,
        String commit,
        long offered,
        long receipted,
        long givenUp,
        long refusedForQuota,
        Percentiles waitMs,
        List<Phase> phases,
        @JsonProperty("p99_ms_by_second") List<Double> p99MsBySecond,
        List<Long> receiptedBySecond,
        Percentiles healthyEntryWaitMs,
        Percentiles sparedEntryWaitMs,
        @JsonProperty("worst_coop_p99_ms") double worstCoopP99Ms,
        Map<String, StageTimes.Percentiles> stagesMs,
        Percentiles readMs,
        long reads,
        long readsGivenUp,
        List<Batch> batches,
        long connectionsOpened,
        Spread nodeCores,
        Map<String, Double> busiestNodeCoresByThread,
        Spread nodePausedShare,
        Spread nodeRssMb,
        Spread nodeMbitOut,
        Spread nodeMbitIn,
        Spread nodeMbitOutToClients,
        List<Fault> faults,
        List<Abuse> abusers,
        Percentiles generatorLatenessMs,
        List<String> runnerBottlenecks,
        Map<String, Long> counts,
        long finalPosition,
        Map<String, @Nullable Boolean> promises,
        List<Violation> violations,
        Map<String, String> notChecked) {

    public record Percentiles(double p50, double p99, double p999, double max) {
        static Percentiles of(Waits waits) {
            return new Percentiles(
                    waits.millisAt(50), waits.millisAt(99), waits.millisAtPerMille(999), waits.millisAt(100));
        }
    }

    public record Phase(
            @JsonProperty("offered_per_s") double offeredPerSecond,
            @JsonProperty("receipted_per_s") double receiptedPerSecond,
            Percentiles waitMs,
            Percentiles readMs,
            Spread nodeDiskMb) {}

    /**
     * @param seconds of the slowest treasury, and infinite unless everyone was paid
     * @param othersWaitMs of the mix's actions that fell due in those seconds
     */
    public record Batch(
            double seconds, double medianTreasurySeconds, long payees, long paid, Percentiles othersWaitMs) {
        /** One for each of the workload's batches. */
        public static List<Batch> of(Workload workload, List<Performance.Payout> all, Tally tally) {
            return IntStream.range(0, workload.batches().size())
                    .mapToObj(batch -> of(
                            workload.batches().get(batch).atSeconds(),
                            tally,
                            all.stream()
                                    .filter(payout -> payout.batch() == batch)
                                    .toList()))
                    .toList();
        }

        private static Batch of(double atSeconds, Tally tally, List<Performance.Payout> payouts) {
            Spread seconds = Spread.of(payouts.stream()
                    .mapToDouble(
                            payout -> payout.paid() == payout.payees() ? payout.seconds() : Double.POSITIVE_INFINITY));
            List<Waits> meanwhile = tally.bySecond().stream()
                    .limit((long) Math.ceil(atSeconds + seconds.max()))
                    .skip((long) atSeconds)
                    .toList();
            return new Batch(
                    seconds.max(),
                    seconds.median(),
                    payouts.stream().mapToLong(Performance.Payout::payees).sum(),
                    payouts.stream().mapToLong(Performance.Payout::paid).sum(),
                    Percentiles.of(Waits.sum(meanwhile)));
        }
    }

    public record Spread(double median, double max) {
        static Spread of(DoubleStream values) {
            double[] sorted = values.sorted().toArray();
            int count = sorted.length;
            return count == 0
                    ? new Spread(0, 0)
                    : new Spread((sorted[(count - 1) / 2] + sorted[count / 2]) / 2, sorted[count - 1]);
        }
    }

    /** @param nodesWanted how many nodes its share came to, which is more than {@code nodes} if the count was cut */
    public record Fault(
            @JsonProperty("do") String effect,
            List<Integer> nodes,
            int nodesWanted,
            double secondsToServe,
            double secondsToVote,
            double catchUpMb) {}

    /** @param achieved its connections, requests, bytes, answers and refusals, and what the final order holds of its actions */
    public record Abuse(@JsonProperty("do") String attack, List<Integer> nodes, Map<String, Long> achieved) {}

    public long unpaid() {
        return batches.stream()
                .mapToLong(batch -> batch.payees() - batch.paid())
                .sum();
    }

    public boolean servedEverybody() {
        return givenUp + readsGivenUp + unpaid() == 0;
    }

    public Grade grade() {
        return Grade.of(violations.isEmpty(), servedEverybody(), notChecked.isEmpty());
    }
}
