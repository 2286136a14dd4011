package coop.tidewater.node.core;

/**
 * How eagerly a node gossips. Nodes may differ in all of this and still agree.
 *
 * @param eventMillis the time from one own event to the next, while anything waits to be ordered
 * @param eagerMillis the least such time, for an event that takes the round a whole step forward
 * @param heartbeatMillis that time when idle
 * @param stragglerMillis how long a witness is held back for the last witnesses of the round before
 * @param pullDelayMillis how long a missing parent may still be on its way before it is asked for
 * @param uplinkBytesPerSecond what the node may send to its peers
 * @param sharesChecking whether it takes part in {@link Vouching}, or checks every signature itself
 */
public record Pace(
        Gossip gossip,
        int maxOtherParents,
        int eventMillis,
        int eagerMillis,
        int heartbeatMillis,
        int stragglerMillis,
        int pullDelayMillis,
        long uplinkBytesPerSecond,
        boolean sharesChecking) {
    public static final long TARGET_UPLINK_BYTES_PER_SECOND = 200_000_000 / Byte.SIZE;

    public enum Gossip {
        /** The paper's: fetch what a random peer has, then make an event that says so. */
        SYNC,
        /** Send each own event to every peer. */
        PUSH
    }

    /** The pace that nodes run at. */
    public static Pace standard(int rosterSize, long uplinkBytesPerSecond) {
        return wide(rosterSize, uplinkBytesPerSecond);
    }

    public static Pace paper(int rosterSize, long uplinkBytesPerSecond) {
        int syncMillis = Math.min(100, 8 + rosterSize / 2);
        return new Pace(Gossip.SYNC, 1, syncMillis, syncMillis, syncMillis, 0, 200, uplinkBytesPerSecond, false);
    }

    /** Every event costs every node a message and a signature check, so a larger network takes a slower pace. */
    public static Pace wide(int rosterSize, long uplinkBytesPerSecond) {
        int eventMillis = (int) Math.max(25, 11 * Math.pow(rosterSize, 0.4));
        int heartbeatMillis = Math.max(500, 4 * eventMillis);
        return new Pace(
                Gossip.PUSH, rosterSize, eventMillis, eventMillis, heartbeatMillis, 80, 30, uplinkBytesPerSecond, true);
    }
}
