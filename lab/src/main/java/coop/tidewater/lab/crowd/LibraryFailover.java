package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.FailoverPolicy;
import coop.tidewater.client.failover.Itinerary;
import coop.tidewater.lab.wan.Sites;
import coop.tidewater.lab.workload.Shuffles;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** The client libraries' own policy code, on the run's clock. */
final class LibraryFailover implements Pursuit {
    private static final double MILLIS_PER_SECOND = 1e3;

    /**
     * The policy waits for a node that it has asked until the library's connection gives that node up, which takes this long. A
     * simulated node has no connection, so it is done here.
     */
    private static final double SILENCE_SECONDS = 40;

    private record Attempt(int node, double silenceEndSeconds) {}

    private final Itinerary failover;

    /** The latest at each node, the oldest first. Asking one node again must not put off giving another up. */
    private final Queue<Attempt> attempts = new ArrayDeque<>(1);

    LibraryFailover(Itinerary failover) {
        this.failover = failover;
    }

    /** As if it had drawn a few nodes and measured them, from the site of that one. */
    static void introduceNodes(FailoverPolicy policy, int home, IntPredicate isUnlisted, RandomGenerator lots) {
        for (int node : Shuffles.distinct(FailoverPolicy.NODES_DRAWN, policy.nodeCount(), lots)) {
            if (isUnlisted.test(node)) {
                policy.introduce(node, Sites.roundTripMillis(home, node));
            }
        }
    }

    static long millis(double seconds) {
        return (long) (seconds * MILLIS_PER_SECOND);
    }

    /** The middle of that millisecond, which no rounding takes for the one before. */
    static double seconds(long millis) {
        return (millis + 0.5) / MILLIS_PER_SECOND;
    }

    @Override
    public List<Integer> poll(double seconds) {
        while (seconds >= silenceEndSeconds()) {
            failover.failed(attempts.remove().node(), 0, millis(seconds));
        }
        List<Integer> asked = failover.poll(millis(seconds));
        attempts.removeIf(attempt -> asked.contains(attempt.node()));
        asked.forEach(node -> attempts.add(new Attempt(node, seconds + SILENCE_SECONDS)));
        return asked;
    }

    private double silenceEndSeconds() {
        return attempts.isEmpty()
                ? Double.POSITIVE_INFINITY
                : attempts.element().silenceEndSeconds();
    }

    @Override
    public double dueSeconds() {
        return Math.min(silenceEndSeconds(), seconds(failover.dueMillis()));
    }

    @Override
    public boolean sendsRepeat(int node, boolean wasSentBefore, double seconds) {
        return failover.sendsRepeat(node, millis(seconds));
    }

    @Override
    public void acknowledged(int node, double seconds) {
        failover.acknowledged(node, millis(seconds));
    }

    @Override
    public boolean failed(int node, long retryAfterMillis, double seconds) {
        failover.failed(node, retryAfterMillis, millis(seconds));
        return true;
    }

    @Override
    public void answered(int node, double seconds) {
        failover.answered(node, millis(seconds));
    }

    @Override
    public void abandoned(double seconds) {
        failover.abandoned(millis(seconds));
    }
}
