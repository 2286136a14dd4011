package coop.tidewater.replica.dag;

import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.replica.wire.EventLimits;
import java.util.ArrayList;
import java.util.List;

/**
 * What one node's word is good for, of one creator's events: up to a count and a size. A node builds on no more
 * than this before it is confirmed, and its peers take this much from it. Both ends count with this class, so they cannot disagree.
 */
final class Allowance {
    private record Charge(EventRef event, long bytes) {}

    private final List<Charge> charges = new ArrayList<>();
    private final int rosterSize;
    private long leftBytes;

    Allowance(int rosterSize, long bytes) {
        this.rosterSize = rosterSize;
        leftBytes = bytes;
    }

    boolean hasRoomFor(EventRef event, long bytes) {
        if (charges.size() >= EventLimits.ALLOWANCE_EVENTS) {
            return false;
        }
        int widest = 1 + countIn(event.packedSlot());
        for (int index = 1; index < charges.size(); index++) {
            widest = Math.max(widest, countIn(charges.get(index).event.packedSlot()));
        }
        return bytes + namesBytes(widest) <= leftBytes;
    }

    private int countIn(long packedSlot) {
        int count = 0;
        for (int index = 0; index < charges.size(); index++) {
            count += charges.get(index).event.packedSlot() == packedSlot ? 1 : 0;
        }
        return count;
    }

    /** One slot may be at a peer's floor, where its events share their parents' names with no other. There is room besides for two. */
    private long namesBytes(int eventsInASlot) {
        return Math.max(0, eventsInASlot - 2L) * rosterSize * PackedNames.NAME_BYTES;
    }

    boolean covers(EventRef event) {
        return indexOf(event) >= 0;
    }

    /** Whether it has room or not. To charge an event again changes nothing. */
    void charge(EventRef event, long bytes) {
        if (!covers(event)) {
            leftBytes -= bytes;
            charges.add(new Charge(event, bytes));
        }
    }

    void refund(EventRef event) {
        int index = indexOf(event);
        leftBytes += index < 0 ? 0 : charges.remove(index).bytes;
    }

    void refundBelow(long floor) {
        for (int index = charges.size() - 1; index >= 0; index--) {
            leftBytes += charges.get(index).event.round() < floor ? charges.remove(index).bytes : 0;
        }
    }

    private int indexOf(EventRef event) {
        int index = charges.size() - 1;
        while (index >= 0 && !charges.get(index).event.equals(event)) {
            index--;
        }
        return index;
    }

    List<EventRef> events() {
        return charges.stream().map(Charge::event).toList();
    }

    boolean isUnused() {
        return charges.isEmpty();
    }

    long leftBytes() {
        return leftBytes;
    }
}
