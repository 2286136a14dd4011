package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.Version;
import coop.tidewater.migrate.v3.protocol.action.RunId;

/**
 * How many rows of batches one block may pay: a token bucket for the whole network, in block time. A row takes two bytes of an
 * event, but microseconds and hundreds of bytes to apply. So no link holds a flood of batches back, and a node's queue learns
 * of it too late, or belongs to a liar. Everybody else's actions would wait behind it.
 */
public final class PaymentPace {
    /** A little more than applying one takes on the slowest machine that should run a node. */
    private static final int PAYMENT_MICROS = 4;

    /** The longest that batches can make a block take. */
    private static final int BURST_MICROS = 500_000;

    /** A dozen co-ops can use up a room. So its last part is for co-ops' first batches in the block, and has one for each that can be hostile. */
    private static final int KEPT_ROWS = 101 * RunId.BATCH_ROWS;

    private final BlockRoom room;
    private final int keptRows;
    private long busyUntilMicros;

    /** @param busyUntilMicros as the block before left it */
    public PaymentPace(long busyUntilMicros, long timeMillis, int version) {
        this.keptRows = version >= Version.THIRD ? KEPT_ROWS : 0;
        long nowMicros = 1000 * Math.min(timeMillis, Long.MAX_VALUE / 2000);
        this.busyUntilMicros = Math.max(busyUntilMicros, nowMicros);
        this.room = new BlockRoom((int) ((BURST_MICROS - (this.busyUntilMicros - nowMicros)) / PAYMENT_MICROS));
    }

    public boolean hasRoomFor(int payments, int coop) {
        return payments == 0
                || (room.fits(payments, coop) && (room.usedBy(coop) == 0 || room.left() - payments >= keptRows));
    }

    public void spend(int payments, int coop) {
        room.use(payments, coop);
        busyUntilMicros += (long) payments * PAYMENT_MICROS;
    }

    /** When the bucket will be full again. */
    public long busyUntilMicros() {
        return busyUntilMicros;
    }
}
