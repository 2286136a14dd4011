package coop.tidewater.migrate.v3.ledger.rules;

import java.util.Arrays;

/**
 * How many of something one block may hold. It is for what takes a hundred times more of a node's memory than of an event:
 * the size of events does not bound that, and a lying node gets round every queue.
 */
final class BlockRoom {
    private int[] usedByCoop = {};
    private int left;

    BlockRoom(int count) {
        this.left = count;
    }

    /** A co-op may have only as much of a block as it leaves to the others, so that no few can fill it. */
    boolean fits(int count, int coop) {
        return usedBy(coop) + count <= left - count;
    }

    int left() {
        return left;
    }

    int usedBy(int coop) {
        return coop < usedByCoop.length ? usedByCoop[coop] : 0;
    }

    void use(int count, int coop) {
        book(count, coop);
        left -= count;
    }

    /** For a count that is known only afterwards. If it is too high it ends that co-op's part, but leaves the others theirs. */
    void useUnforeseen(int count, int coop) {
        book(count, coop);
        left -= Math.min(count, left / 2);
    }

    private void book(int count, int coop) {
        if (coop >= usedByCoop.length) {
            usedByCoop = Arrays.copyOf(usedByCoop, 2 * coop + 1);
        }
        usedByCoop[coop] += count;
    }
}
