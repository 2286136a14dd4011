package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Clock;
import java.util.Arrays;

/** The newest event of each creator's that has reached this node, whether or not it could be admitted yet. */
final class Arrivals {
    private final Clock clock;
    private final long[] slots;
    private final long[] millis;
    private long lastMillis = Long.MIN_VALUE / 2;

    Arrivals(int rosterSize, Clock clock) {
        this.clock = clock;
        slots = new long[rosterSize];
        millis = new long[rosterSize];
        Arrays.fill(slots, -1);
    }

    void add(EventRef event) {
        if (event.packedSlot() > slots[event.creator()]) {
            slots[event.creator()] = event.packedSlot();
            millis[event.creator()] = lastMillis = clock.nowMillis();
        }
    }

    long[] slots() {
        return taken(slots);
    }

    /** Those that are not -1. */
    static long[] taken(long[] byCreator) {
        var taken = new long[byCreator.length];
        int count = 0;
        for (long slot : byCreator) {
            taken[count] = slot;
            count += slot >= 0 ? 1 : 0;
        }
        return count == taken.length ? taken : Arrays.copyOf(taken, count);
    }

    long quietMillis() {
        return clock.nowMillis() - lastMillis;
    }

    /** Whether the event in that slot has been here for so long. One that has a successor is taken to have been. */
    boolean hasHeld(long slot, long forMillis) {
        int creator = Slot.creatorOf(slot);
        return slot < slots[creator] || clock.nowMillis() - millis[creator] >= forMillis;
    }
}
