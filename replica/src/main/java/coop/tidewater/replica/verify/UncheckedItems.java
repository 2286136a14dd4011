package coop.tidewater.replica.verify;

import static coop.tidewater.replica.Tuning.UNCHECKED_ITEMS;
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
 * far more of them than an honest one. That is relative, so an overload of all makes nobody costly, and never more than can be lying.
 */
final class UncheckedItems {
    private final int tolerated;
    private final Predicate<Case> isSettled;
    private final List<List<Case>> byCreator;
    private final long[] counts;
    private long limit = UNCHECKED_ITEMS;

    UncheckedItems(Roster roster, Predicate<Case> isSettled) {
        this.tolerated = roster.tolerated();
        this.isSettled = isSettled;
        this.byCreator =
                Stream.<List<Case>>generate(ArrayList::new).limit(roster.size()).toList();
        this.counts = new long[roster.size()];
    }

    void add(Case opened) {
        byCreator.get(opened.event.creator()).add(opened);
        counts[opened.event.creator()] += opened.event.payload().count();
    }

    /** Lets go of what is settled. Until then the counts may be too high. */
    void review() {
        for (int creator = 0; creator < counts.length; creator++) {
            List<Case> cases = byCreator.get(creator);
            cases.removeIf(isSettled);
            counts[creator] = cases.stream()
                    .mapToLong(open -> open.event.payload().count())
                    .sum();
        }
        long[] sorted = counts.clone();
        Arrays.sort(sorted);
        limit = UNCHECKED_ITEMS + UNCHECKED_TIMES_USUAL * sorted[sorted.length - 1 - tolerated];
    }

    boolean isCostly(int creator) {
        return counts[creator] > limit;
    }

    /** Oldest first. */
    List<Case> of(int creator) {
        return byCreator.get(creator);
    }
}
