package coop.tidewater.migrate.v1.ledger.rules;

import java.util.HashMap;
import java.util.Map;

/**
 * How many of something one block may hold. It is for what takes a hundred times more of a node's memory than of an event:
 * the size of events does not bound that, and a lying node gets round every queue.
 */
final class BlockRoom {
    private final Map<Integer, Integer> usedByCoop = new HashMap<>();
    private int left;

    BlockRoom(int count) {
        this.left = count;
    }

    /** A co-op may have only as much of a block as it leaves to the others, so that no few can fill it. */
    boolean fits(int count, int coop) {
        return usedByCoop.getOrDefault(coop, 0) + count <= left - count;
    }

    void use(int count, int coop) {
        usedByCoop.merge(coop, count, Integer::sum);
        left -= count;
    }

    /** For a count that is known only afterwards. If it is too high it ends that co-op's part, but leaves the others theirs. */
    void useUnforeseen(int count, int coop) {
        usedByCoop.merge(coop, count, Integer::sum);
        left -= Math.min(count, left / 2);
    }
}
