package coop.tidewater.replica.host;

/**
 * How eagerly a node gossips. Nodes may differ in all of this and still agree.
 *
 * @param maxOtherParents the whole roster, except in simulations that want votes to split. An event has a supermajority of sources all the same
 * @param eventMillis the time from one own event to the next, while anything waits to be ordered
 * @param heartbeatMillis that time when idle
 * @param pullDelayMillis how long a missing parent may still be on its way before it is asked for
 * @param uplinkBytesPerSecond what the node may send to its peers
 * @param sharesChecking whether it takes part in vouching, or checks every signature itself
 */
public record Pace(
        int maxOtherParents,
        int eventMillis,
        int heartbeatMillis,
        int pullDelayMillis,
        long uplinkBytesPerSecond,
        boolean sharesChecking) {
    public static final long TARGET_UPLINK_BYTES_PER_SECOND = 200_000_000 / Byte.SIZE;

    private static final int MIN_EVENT_MILLIS = 25;
    private static final int MIN_HEARTBEAT_MILLIS = 950;
    private static final int PULL_DELAY_MILLIS = 10;

    /** Every event costs every node a message and a signature check, so 300 nodes take 80 ms where four take 25. */
    public static int usualEventMillis(int rosterSize) {
        return (int) Math.max(MIN_EVENT_MILLIS, 12 * Math.cbrt(rosterSize));
    }

    public static Pace of(int rosterSize, int eventMillis, long uplinkBytesPerSecond, boolean sharesChecking) {
        return new Pace(
                rosterSize,
                eventMillis,
                Math.max(MIN_HEARTBEAT_MILLIS, 4 * eventMillis),
                PULL_DELAY_MILLIS,
                uplinkBytesPerSecond,
                sharesChecking);
    }

    /** What a node with the default settings keeps. */
    public static Pace standard(int rosterSize) {
        return of(rosterSize, usualEventMillis(rosterSize), TARGET_UPLINK_BYTES_PER_SECOND, false);
    }

    public Pace withSharedChecking() {
        return new Pace(maxOtherParents, eventMillis, heartbeatMillis, pullDelayMillis, uplinkBytesPerSecond, true);
    }
}
