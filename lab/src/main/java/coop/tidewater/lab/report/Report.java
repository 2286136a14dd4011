package coop.tidewater.lab.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import coop.tidewater.lab.check.Violation;
import coop.tidewater.lab.crowd.Waits;
import java.util.List;
import java.util.Map;

/** A run's result, field for field as it is written in JSON. docs/WORKLOADS.md explains each. */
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
        Percentiles healthyEntryWaitMs,
        Percentiles sparedEntryWaitMs,
        @JsonProperty("worst_coop_p99_ms") double worstCoopP99Ms,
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
        Map<String, Long> counts,
        long finalPosition,
        Map<String, Boolean> promises,
        List<Violation> violations) {

    public record Percentiles(double p50, double p99, double max) {
        static Percentiles of(Waits waits) {
            return new Percentiles(waits.millisAt(50), waits.millisAt(99), waits.millisAt(100));
        }
    }

    public record Phase(
            @JsonProperty("offered_per_s") double offeredPerSecond,
            @JsonProperty("receipted_per_s") double receiptedPerSecond,
            Percentiles waitMs,
            Percentiles readMs,
            Spread nodeDiskMb) {}

    /** {@code seconds} is that of the slowest treasury, and infinite unless everyone was paid. */
    public record Batch(double seconds, double medianTreasurySeconds, long payees, long paid) {}

    public record Spread(double median, double max) {}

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

    public boolean keptEveryPromise() {
        return violations.isEmpty();
    }
}
