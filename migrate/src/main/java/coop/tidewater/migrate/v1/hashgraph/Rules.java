package coop.tidewater.migrate.v1.hashgraph;

import java.util.Set;

/**
 * The constants of the ordering rule, which every node of a network must share.
 *
 * @param depth how many rounds below itself a round can still order; an event left further behind is stale
 * @param coinPeriod every voting round whose distance from the candidate is a multiple of this is a coin round
 * @param draws a voting round is a draw round if that division leaves one of these remainders
 * @param decidesEarly whether a node counts votes before a witness has; it changes when a round is decided, never how
 */
public record Rules(int depth, int coinPeriod, Set<Integer> draws, Judges judges, boolean decidesEarly) {
    public static final int MAX_STANDARD_DEPTH = 24;

    private static final int MIN_STANDARD_DEPTH = 8;
    private static final int DEPTH_TIMES_SEATS = 384;
    private static final int STANDARD_COIN_PERIOD = 10;

    /** An election that gets this far is rare unless somebody keeps it open. */
    private static final Set<Integer> STANDARD_DRAWS = Set.of(5, 8);

    public Rules {
        if (depth < 1) {
            throw new IllegalArgumentException("the depth must be at least 1 round, not " + depth);
        }
        // The second voting round must be able to decide: that is what makes a late witness not famous.
        if (coinPeriod < 3) {
            throw new IllegalArgumentException("the coin period must be at least 3 rounds, not " + coinPeriod);
        }
        if (draws.stream().anyMatch(place -> place < 3 || place >= coinPeriod)) {
            throw new IllegalArgumentException("draws must lie between the second voting round and the coin: " + draws);
        }
        draws = Set.copyOf(draws);
    }

    /**
     * The depth should last a few seconds. With less, a brief lag makes events stale. With more, a node that comes back
     * takes longer to order again, since it needs that many rounds first. Rounds are slower among more nodes.
     */
    public static Rules standard(int rosterSize) {
        int depth = Math.clamp(DEPTH_TIMES_SEATS / rosterSize, MIN_STANDARD_DEPTH, MAX_STANDARD_DEPTH);
        return new Rules(depth, STANDARD_COIN_PERIOD, STANDARD_DRAWS, Judges.ANY, true);
    }

    boolean isCoinRound(int distance) {
        return distance % coinPeriod == 0;
    }

    boolean isDrawRound(int distance) {
        return draws.contains(distance % coinPeriod);
    }

    /** More than two thirds, so that any two supermajorities share an honest creator. */
    static int supermajorityOf(int rosterSize) {
        return 2 * rosterSize / 3 + 1;
    }
}
