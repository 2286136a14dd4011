package coop.tidewater.replica.dag;

import java.util.Arrays;
import java.util.TreeMap;

/** How many events stand against each creator. Each does so until a given round is decided. */
final class UndecidedEvents {
    private final TreeMap<Long, int[]> byRound = new TreeMap<>();
    private final int[] totals;

    UndecidedEvents(int rosterSize) {
        totals = new int[rosterSize];
    }

    void add(int creator, long untilRound, int count) {
        byRound.computeIfAbsent(untilRound, _ -> new int[totals.length])[creator] += count;
        totals[creator] += count;
    }

    void addUntilFurtherNotice(int creator, int change) {
        totals[creator] += change;
    }

    int of(int creator, long decidedRound) {
        return totalsAbove(decidedRound)[creator];
    }

    /** The highest count that more than this many creators have reached. */
    int reachedByMoreThan(int creators, long decidedRound) {
        int[] sorted = totalsAbove(decidedRound).clone();
        Arrays.sort(sorted);
        return sorted[sorted.length - 1 - creators];
    }

    private int[] totalsAbove(long decidedRound) {
        while (!byRound.isEmpty() && byRound.firstKey() <= decidedRound) {
            int[] settled = byRound.pollFirstEntry().getValue();
            Arrays.setAll(totals, creator -> totals[creator] - settled[creator]);
        }
        return totals;
    }
}
