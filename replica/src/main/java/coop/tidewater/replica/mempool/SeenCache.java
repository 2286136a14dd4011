package coop.tidewater.replica.mempool;

import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;

/**
 * Remembers which items the graph has carried lately. When receipts are slow, every client sends its action to several
 * more nodes; carrying those copies too would make receipts slower still. A wrong answer costs only a copy, or the wait
 * until the item is sent again.
 */
final class SeenCache {
    /** At the peak an item is then remembered for about twelve seconds. */
    private static final int MAX_PLACES = 1 << 19;

    /**
     * A row forgets its oldest item. With one place to a row, a quarter of the peak's items would be gone by their
     * clients' first retry, and from every node alike.
     */
    private static final int PLACES_PER_ROW = 16;

    private int[] marks = new int[1 << 10];
    private long notedItems;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private int prefetched;

    /** Returns how many of its items were there already. */
    int note(Payload payload) {
        int repeated = 0;
        notedItems += payload.count();
        while (notedItems > marks.length / 4 && marks.length < MAX_PLACES) {
            grow();
        }
        prefetch(payload.tags());
        for (long tag : payload.tags()) {
            repeated += contain(tag) ? 1 : 0;
            int row = rowOf(tag);
            System.arraycopy(marks, row, marks, row + 1, PLACES_PER_ROW - 1);
            marks[row] = markOf(tag);
        }
        return repeated;
    }

    /** In a loop that does nothing else, the cache misses overlap. A row may lie across two lines. */
    private void prefetch(long[] tags) {
        int any = 0;
        for (long tag : tags) {
            any |= marks[rowOf(tag)] | marks[rowOf(tag) + PLACES_PER_ROW - 1];
        }
        prefetched = any;
    }

    /** Each row is now reached by one more bit of the tag, so it is needed in both halves. */
    private void grow() {
        var doubled = new int[2 * marks.length];
        System.arraycopy(marks, 0, doubled, 0, marks.length);
        System.arraycopy(marks, 0, doubled, marks.length, marks.length);
        marks = doubled;
    }

    boolean contain(Item item) {
        return contain(item.tag());
    }

    boolean contain(long tag) {
        int row = rowOf(tag);
        for (int place = row; place < row + PLACES_PER_ROW; place++) {
            if (marks[place] == markOf(tag)) {
                return true;
            }
        }
        return false;
    }

    void forget(Payload payload) {
        for (long tag : payload.tags()) {
            int row = rowOf(tag);
            for (int place = row; place < row + PLACES_PER_ROW; place++) {
                marks[place] = marks[place] == markOf(tag) ? 0 : marks[place];
            }
        }
    }

    private int rowOf(long tag) {
        return (int) tag & (marks.length - PLACES_PER_ROW);
    }

    private static int markOf(long tag) {
        return (int) (tag >>> Integer.SIZE) | 1;
    }
}
