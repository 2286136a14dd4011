package coop.tidewater.node.core;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;

/**
 * Remembers, roughly, which items the graph has carried in the last few seconds. When receipts are slow, every client
 * sends its action to several more nodes; carrying those copies too would make receipts slower still. A wrong answer
 * costs only a copy, or the wait until the item is sent again.
 */
final class Sightings {
    private static final int PLACES = 1 << 18;

    private int[] marks = new int[1 << 10];
    private long notedItems;

    void note(Payload payload) {
        notedItems += payload.count();
        if (notedItems > marks.length && marks.length < PLACES) {
            marks = new int[Math.min(PLACES, 16 * marks.length)];
        }
        for (long tag : payload.tags()) {
            marks[placeOf(tag)] = markOf(tag);
        }
    }

    boolean contain(Item item) {
        return marks[placeOf(item.tag())] == markOf(item.tag());
    }

    private int placeOf(long tag) {
        return (int) tag & (marks.length - 1);
    }

    private static int markOf(long tag) {
        return (int) (tag >>> Integer.SIZE) | 1;
    }
}
