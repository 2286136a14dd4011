package coop.tidewater.replica.verify;

import static coop.tidewater.replica.Tuning.UNCHECKED_ITEMS;
import static coop.tidewater.replica.Tuning.UNCHECKED_MILLIS;
import static coop.tidewater.replica.Tuning.UNCHECKED_TIMES_USUAL;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.verify.VouchTable.Case;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Each creator's items that the ledger would still have to check, if they were ordered now. A creator is <em>costly</em> while it has
 * far more of them than an honest one, and than are soon checked. That is relative, so an overload of all makes nobody costly, and never more than can be lying.
 */
final class UncheckedItems {
    private final int tolerated;
    private final Predicate<Case> isSettled;
    private final List<List<Case>> byCreator;
    private final long[] counts;

    /** By creator, the items that were lately found good, here or by vouchers. Each counts less as it ages. */
    private final double[] cleared;

    private long reviewedMillis;
    private long limit = UNCHECKED_ITEMS;

    UncheckedItems(Roster roster, Predicate<Case> isSettled) {
        this.tolerated = roster.tolerated();
        this.isSettled = isSettled;
        this.byCreator =
                Stream.<List<Case>>generate(ArrayList::new).limit(roster.size()).toList();
        this.cleared = new double[roster.size()];
        this.counts = new long[roster.size()];
    }

    void add(Case opened) {
        byCreator.get(opened.event.creator()).add(opened);
        counts[opened.event.creator()] += opened.event.payload().count();
    }

    void cleared(Case good) {
        cleared[good.event.creator()] += good.event.payload().count();
    }

    /** Lets go of what is settled. Until then the counts may be too high. */
    void review(long nowMillis) {
        double kept = Math.exp((double) (reviewedMillis - nowMillis) / UNCHECKED_MILLIS);
        reviewedMillis = nowMillis;
        for (int creator = 0; creator < counts.length; creator++) {
            List<Case> cases = byCreator.get(creator);
            cleared[creator] *= kept;
            cases.removeIf(isSettled);
            counts[creator] = 0;
            for (Case open : cases) {
                counts[creator] += open.event.payload().count();
            }
        }
        long[] sorted = counts.clone();
        Arrays.sort(sorted);
        limit = UNCHECKED_ITEMS + UNCHECKED_TIMES_USUAL * sorted[sorted.length - 1 - tolerated];
    }

    boolean isCostly(int creator) {
        return counts[creator] > (double) limit + cleared[creator];
    }

    long countOf(int creator) {
        return counts[creator];
    }

    /** Oldest first. */
    List<Case> of(int creator) {
        return byCreator.get(creator);
    }
}
