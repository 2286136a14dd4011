package coop.tidewater.node.api;

/**
 * How one seat has signed the newest blocks, as this node saw it. Nothing proves it.
 *
 * @param latenessMillis the mean time by which its signatures came after those of the quickest third of the seats
 * @param missedShare the share of the blocks for which none came
 */
public record SeatHealth(int seat, long latenessMillis, double missedShare) {
    /** Distance alone accounts for less. */
    private static final long LATE_MILLIS = 250;

    private static final double MANY_MISSED = 0.2;

    public boolean isSlow() {
        return latenessMillis > LATE_MILLIS || missedShare > MANY_MISSED;
    }
}
