package coop.tidewater.replica.dag;

import static coop.tidewater.replica.Tuning.LATE_MILLIS;
import static coop.tidewater.replica.Tuning.STUCK_MILLIS;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.replica.host.Clock;
import java.util.Arrays;
import java.util.stream.IntStream;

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

    /** The creators of whom an event of that round or later has come just now. */
    long countFrom(long round) {
        return IntStream.range(0, slots.length)
                .filter(creator -> slots[creator] >= 0 && Slot.roundOf(slots[creator]) >= round)
                .filter(creator -> clock.nowMillis() - millis[creator] <= LATE_MILLIS)
                .count();
    }

    /** Whether some creator's events have just stopped coming, as they do while its connection waits for a dropped packet. */
    boolean hasAnyFalteredBelow(long round) {
        return IntStream.range(0, slots.length)
                .filter(creator -> slots[creator] >= 0 && Slot.roundOf(slots[creator]) < round)
                .mapToLong(creator -> clock.nowMillis() - millis[creator])
                .anyMatch(quietMillis -> quietMillis > LATE_MILLIS && quietMillis < STUCK_MILLIS);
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
