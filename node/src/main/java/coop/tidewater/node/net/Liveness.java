package coop.tidewater.node.net;

/** Times one link's silences in ticks, and not by the clock. So a node that was itself paused blames nobody when it wakes. */
final class Liveness {
    static final int TICK_MILLIS = 500;
    static final int SILENCE_MILLIS = 6_000;
    static final int SUSPENSION_MILLIS = 30_000;
    private static final int HEARTBEAT_MILLIS = 1_500;

    private long ageMillis;
    private int sinceReadMillis;
    private int sinceWriteMillis;
    private long sinceRestartMillis = TICK_MILLIS;

    void tick() {
        ageMillis += TICK_MILLIS;
        sinceReadMillis += TICK_MILLIS;
        sinceWriteMillis += TICK_MILLIS;
        sinceRestartMillis += TICK_MILLIS;
    }

    void read() {
        sinceReadMillis = 0;
    }

    void wrote() {
        sinceWriteMillis = 0;
    }

    void wroteRestart() {
        sinceRestartMillis = 0;
    }

    /** The link's age when it last read. */
    long heardForMillis() {
        return ageMillis - sinceReadMillis;
    }

    boolean isSilent() {
        return sinceReadMillis > SILENCE_MILLIS;
    }

    boolean hasMissedAHeartbeat() {
        return sinceReadMillis > 2 * HEARTBEAT_MILLIS;
    }

    boolean owesHeartbeat() {
        return sinceWriteMillis >= HEARTBEAT_MILLIS;
    }

    boolean hasJustRestarted() {
        return sinceRestartMillis == 0;
    }

    boolean isRestartOverdue() {
        return sinceRestartMillis > SUSPENSION_MILLIS;
    }
}
