package coop.tidewater.replica.verify;

import static coop.tidewater.replica.Tuning.WASTED_ITEMS;

import coop.tidewater.protocol.roster.Roster;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Each creator's items that lately took no position. They may be well signed, and so convict nobody, and no quota counts them. A
 * creator is <em>wasteful</em> while they are over a third of its items, beyond what an honest one has. The measure is the
 * most wasteful of the best supermajority that is taking part. So clients that send their actions to every node make nobody wasteful, and
 * rounds can always do without those that are.
 */
final class WastedItems {
    private final int tolerated;
    private final int memoryMillis;

    // By creator. Each item counts less as it ages.
    private final double[] placed;
    private final double[] unplaced;

    /** The ledger will find the same, but by then seconds of them have come. */
    private final double[] repeated;

    /** What the repeated ones are held against. A ledger that replays blocks finds nothing placed. */
    private final double[] fresh;

    private long reviewedMillis;
    private double usual;

    WastedItems(Roster roster, int memoryMillis) {
        this.tolerated = roster.tolerated();
        this.memoryMillis = memoryMillis;
        this.placed = new double[roster.size()];
        this.unplaced = new double[roster.size()];
        this.repeated = new double[roster.size()];
        this.fresh = new double[roster.size()];
    }

    void admitted(int creator, int items, int repeatedItems) {
        repeated[creator] += repeatedItems;
        fresh[creator] += items - repeatedItems;
    }

    void applied(int creator, int items, int placedItems) {
        unplaced[creator] += items - placedItems;
        placed[creator] += placedItems;
    }

    void review(long nowMillis, IntPredicate isTakingPart) {
        double kept = Math.exp((double) (reviewedMillis - nowMillis) / memoryMillis);
        reviewedMillis = nowMillis;
        var sorted = new double[placed.length];
        for (int creator = 0; creator < placed.length; creator++) {
            placed[creator] *= kept;
            unplaced[creator] *= kept;
            repeated[creator] *= kept;
            fresh[creator] *= kept;
            sorted[creator] = isTakingPart.test(creator) ? wastedBy(creator) : Double.POSITIVE_INFINITY;
        }
        Arrays.sort(sorted);
        usual = sorted[sorted.length - 1 - tolerated];
    }

    boolean isWasteful(int creator) {
        double allowed = 2.0 * WASTED_ITEMS / placed.length + usual;
        return unplaced[creator] > allowed + placed[creator] / 2 || repeated[creator] > allowed + fresh[creator] / 2;
    }

    private double wastedBy(int creator) {
        return Math.max(unplaced[creator], repeated[creator]);
    }
}
