package coop.tidewater.replica.mempool;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.MODEST_BYTES;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

/**
 * How much of this node's {@link Backlog} may be on its way at once. There is no limit until the ledgers fall behind the
 * order. From then on each receipt lets the next action go, and the window is steered toward a short, steady lag.
 */
final class ReleaseWindow {
    private double window = Double.POSITIVE_INFINITY;
    private long underWay;
    private long steeredMillis;
    private boolean isIdle;

    boolean isOpen() {
        return underWay < window;
    }

    void released(long cost) {
        underWay += cost;
    }

    /** While the ledgers have time to spare the window grows by half with each turn of it, as it must when they warm up. */
    void settled(long cost) {
        underWay -= cost;
        window += isIdle ? cost / 2.0 : 0;
    }

    /**
     * The longer its modest senders have waited, the more lag a node puts up with, so that others give way to it. That
     * serves the oldest first across all nodes, and keeps the lag short when only bulk senders wait.
     */
    void steer(long nowMillis, long lagMillis, long waitedMillis) {
        double seconds = Math.min(nowMillis - steeredMillis, LATE_MILLIS) / 1000.0;
        double targetMillis = LATE_MILLIS / 2.0 * (1 + Math.sqrt((double) waitedMillis / STUCK_MILLIS));
        double error = Math.clamp((targetMillis - lagMillis) / LATE_MILLIS, -1, 1);
        steeredMillis = nowMillis;
        isIdle = lagMillis == 0;
        if (window == Double.POSITIVE_INFINITY) {
            window = lagMillis > LATE_MILLIS ? Math.max(MODEST_BYTES, (double) underWay) : window;
        } else if (error > 0 && underWay < window / 2) {
            window = Double.POSITIVE_INFINITY;
        } else if (error > 0 || (underWay > window / 2 && underWay < window * 1.25)) {
            // Not while the last cut has yet to take effect, or a stall would shut the window for long after it.
            window = Math.max(MODEST_BYTES, window * Math.pow(2, error * seconds));
        }
    }
}
