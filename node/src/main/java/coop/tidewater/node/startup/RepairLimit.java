package coop.tidewater.node.startup;

import java.time.Duration;

/** Counts a node's repairs in a row. One that keeps failing is left to its operator. */
public final class RepairLimit {
    public static final int MAX_IN_A_ROW = 3;
    public static final Duration RECOVERED_AFTER = Duration.ofMinutes(10);

    private int inARow;
    private long repairedNanos;
    private boolean hasGivenUp;

    /** Counts one more if it may be made. A node that stays halted has not recovered, however long it waits. */
    public boolean allowsOne(long nowNanos) {
        if (nowNanos - repairedNanos > RECOVERED_AFTER.toNanos()) {
            inARow = 0;
        }
        hasGivenUp |= inARow >= MAX_IN_A_ROW;
        if (!hasGivenUp) {
            inARow++;
            repairedNanos = nowNanos;
        }
        return !hasGivenUp;
    }
}
