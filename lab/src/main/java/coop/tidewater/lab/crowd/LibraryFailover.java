package coop.tidewater.lab.crowd;

import coop.tidewater.client.failover.Failover;
import java.util.List;

/** The client libraries' own policy code, on the run's clock. */
record LibraryFailover(Failover failover) implements Pursuit {
    private static final double MILLIS_PER_SECOND = 1e3;

    static long millis(double seconds) {
        return (long) (seconds * MILLIS_PER_SECOND);
    }

    @Override
    public List<Integer> poll(double seconds) {
        return failover.poll(millis(seconds));
    }

    /** The middle of that millisecond, which no rounding takes for the one before. */
    @Override
    public double dueSeconds() {
        long dueMillis = failover.dueMillis();
        return dueMillis == Failover.NEVER ? Double.POSITIVE_INFINITY : (dueMillis + 0.5) / MILLIS_PER_SECOND;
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
