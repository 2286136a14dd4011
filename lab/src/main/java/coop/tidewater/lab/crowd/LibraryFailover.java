package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.Failover;
import java.util.List;
import java.util.stream.IntStream;

/** The client libraries' own policy code, on the run's clock. */
final class LibraryFailover implements Pursuit {
    private static final double MILLIS_PER_SECOND = 1e3;

    /**
     * The policy waits for a node that it has asked until the library's connection gives that node up, which takes this long. A
     * simulated node has no connection, so it is done here.
     */
    private static final double SILENCE_SECONDS = 40;

    private final Failover failover;
    private final int nodes;
    private double silenceEndSeconds = Double.POSITIVE_INFINITY;

    LibraryFailover(Failover failover, int nodes) {
        this.failover = failover;
        this.nodes = nodes;
    }

    static long millis(double seconds) {
        return (long) (seconds * MILLIS_PER_SECOND);
    }

    @Override
    public List<Integer> poll(double seconds) {
        if (seconds >= silenceEndSeconds) {
            silenceEndSeconds = Double.POSITIVE_INFINITY;
            IntStream.range(0, nodes).forEach(node -> failover.failed(node, 0, millis(seconds)));
        }
        List<Integer> asked = failover.poll(millis(seconds));
        if (!asked.isEmpty()) {
            silenceEndSeconds = seconds + SILENCE_SECONDS;
        }
        return asked;
    }

    /** The middle of that millisecond, which no rounding takes for the one before. */
    @Override
    public double dueSeconds() {

        return Math.min(silenceEndSeconds, (failover.dueMillis() + 0.5) / MILLIS_PER_SECOND);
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
}
