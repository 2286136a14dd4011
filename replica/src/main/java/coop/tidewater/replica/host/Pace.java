package coop.tidewater.replica.host;

import coop.tidewater.replica.dag.Vouching;

/**
 * How eagerly a node gossips. Nodes may differ in all of this and still agree.
 *
 * @param maxOtherParents the whole roster, except in simulations that want votes to split
 * @param eventMillis the time from one own event to the next, while anything waits to be ordered
 * @param heartbeatMillis that time when idle
 * @param stragglerMillis how long a witness is held back for the last witnesses of the round before
 * @param pullDelayMillis how long a missing parent may still be on its way before it is asked for
 * @param uplinkBytesPerSecond what the node may send to its peers
 * @param sharesChecking whether it takes part in {@link Vouching}, or checks every signature itself
 */
public record Pace(
        int maxOtherParents,
        int eventMillis,
        int heartbeatMillis,
        int stragglerMillis,
        int pullDelayMillis,
        long uplinkBytesPerSecond,
        boolean sharesChecking) {
    public static final long TARGET_UPLINK_BYTES_PER_SECOND = 200_000_000 / Byte.SIZE;

    private static final int MIN_EVENT_MILLIS = 25;
    private static final int MIN_HEARTBEAT_MILLIS = 500;
    private static final int STRAGGLER_MILLIS = 80;
    private static final int PULL_DELAY_MILLIS = 20;

    /** A round is two events at least. Once that makes it this long, waiting for stragglers costs more than it saves. */
    private static final int AMPLE_ROUND_MILLIS = 210;

    /** Every event costs every node a message and a signature check, so 300 nodes take 107 ms where four take 25. */
    public static int usualEventMillis(int rosterSize) {
        return (int) Math.max(MIN_EVENT_MILLIS, 11 * Math.pow(rosterSize, 0.4));
    }

    public static Pace of(int rosterSize, int eventMillis, long uplinkBytesPerSecond, boolean sharesChecking) {
        return new Pace(
                rosterSize,
                eventMillis,
                Math.max(MIN_HEARTBEAT_MILLIS, 4 * eventMillis),
                Math.clamp(AMPLE_ROUND_MILLIS - 2L * eventMillis, 0, Math.min(STRAGGLER_MILLIS, 2 * eventMillis)),
                PULL_DELAY_MILLIS,
                uplinkBytesPerSecond,
                sharesChecking);
    }

    /** A node that was slowed to save processor time also lets its shares wait for its next event: a third fewer packets. */
    public int shareDelayMillis(int rosterSize) {
        return eventMillis > usualEventMillis(rosterSize) ? eventMillis : 0;
    }

    public static Pace standard(int rosterSize) {
        return of(rosterSize, usualEventMillis(rosterSize), TARGET_UPLINK_BYTES_PER_SECOND, true);
    }
}
