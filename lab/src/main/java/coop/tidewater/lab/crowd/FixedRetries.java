package coop.tidewater.lab.crowd;

import coop.tidewater.lab.workload.Shuffles;
import coop.tidewater.lab.workload.Traffic.Retry;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The workload's own rule: one node first, and then a few drawn ones after each wait, which no refusal shortens. */
final class FixedRetries implements Pursuit {
    private final Retry retry;
    private final int firstNode;
    private final int nodes;
    private final RandomGenerator random;
    private double dueSeconds = Double.NEGATIVE_INFINITY;

    FixedRetries(Retry retry, int firstNode, int nodes, RandomGenerator random) {
        this.retry = retry;
        this.firstNode = firstNode;
        this.nodes = nodes;
        this.random = random;
    }

    @Override
    public List<Integer> poll(double seconds) {
        boolean isFirst = Double.isInfinite(dueSeconds);
        dueSeconds = seconds + retry.afterSeconds();
        return isFirst
                ? List.of(firstNode)
                : Arrays.stream(Shuffles.distinct(retry.fanout(), nodes, random))
                        .boxed()
                        .toList();
    }

    @Override
    public double dueSeconds() {
        return dueSeconds;
    }
}
