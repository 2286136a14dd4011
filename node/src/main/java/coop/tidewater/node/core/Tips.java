package coop.tidewater.node.core;

import coop.tidewater.protocol.event.Event;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Each creator's newest admitted event. Newest means the highest slot, never the last to arrive. */
final class Tips {
    private final @Nullable Event[] newest;
    private final BitSet forkers = new BitSet();

    Tips(int rosterSize) {
        newest = new Event[rosterSize];
    }

    void admitted(Event event) {
        if (event.ref().packedSlot() > slotOf(event.creator())) {
            newest[event.creator()] = event;
        }
    }

    @Nullable
    Event of(int creator) {
        return newest[creator];
    }

    /** The packed slot of the creator's tip, or -1. */
    long slotOf(int creator) {
        Event tip = newest[creator];
        return tip == null ? -1 : tip.ref().packedSlot();
    }

    /** How many creators have reached this round. */
    long countFrom(long round) {
        return Arrays.stream(newest)
                .filter(tip -> tip != null && tip.round() >= round)
                .count();
    }

    long[] slots() {
        return Arrays.stream(newest)
                .filter(Objects::nonNull)
                .mapToLong(tip -> tip.ref().packedSlot())
                .toArray();
    }

    /** A forker's events are no longer named as parents, and are taken only where another event needs them. */
    void caughtForking(int creator) {
        forkers.set(creator);
    }

    boolean isForker(int creator) {
        return forkers.get(creator);
    }
}
