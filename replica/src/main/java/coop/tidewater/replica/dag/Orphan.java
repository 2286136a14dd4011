package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.EventRequest;
import java.util.ArrayList;
import java.util.List;

/** A well-signed event that is not in the graph yet, for want of a parent. */
final class Orphan {
    /** The {@link #bringer} of an event from this node's own log. */
    static final int FROM_LOG = -1;

    static final int BYTES_PER_PARENT = 50;
    private static final int BYTES_PER_ORPHAN = 500;

    final CompactEvent sketch;
    final int bringer;
    final long arrivedMillis;
    final long oldestParentRound;

    /** Of the parents by other creators. */
    final long oldestOtherParentRound;

    /** It was not pushed by its creator, in order and at the honest pace. */
    boolean isOutOfTurn;

    /** The number of open gaps that it waits on. With none it is parked: only a higher floor can admit it. */
    int gaps;

    /** It takes up its bringer's quota. False before it first has to wait, and once admitted or dropped. */
    boolean isWaiting;

    /** The creator that pays for those of its ancestors that their own creators cannot pay for. */
    int sponsor;

    /** What it last had to wait for. */
    final List<EventRequest> awaited = new ArrayList<>(0);

    Orphan(CompactEvent sketch, int bringer, int sponsor, long arrivedMillis, boolean isOutOfTurn) {
        this.isOutOfTurn = isOutOfTurn;
        this.sponsor = sponsor;
        this.sketch = sketch;
        this.bringer = bringer;
        this.arrivedMillis = arrivedMillis;
        long oldest = sketch.ref().round();
        long oldestOther = oldest;
        for (int parent = 0; parent < sketch.parentCount(); parent++) {
            long slot = sketch.parentSlot(parent);
            oldest = Math.min(oldest, Slot.roundOf(slot));
            if (Slot.creatorOf(slot) != sketch.ref().creator()) {
                oldestOther = Math.min(oldestOther, Slot.roundOf(slot));
            }
        }
        this.oldestParentRound = oldest;
        this.oldestOtherParentRound = oldestOther;
    }

    long round() {
        return sketch.ref().round();
    }

    long weightBytes() {
        return BYTES_PER_ORPHAN
                + (long) BYTES_PER_PARENT * sketch.parentCount()
                + sketch.payload().sizeBytes();
    }
}
