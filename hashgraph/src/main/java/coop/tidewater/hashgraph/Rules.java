package coop.tidewater.hashgraph;

/**
 * The constants of the ordering rule, which every node of a network must share.
 *
 * @param depth how many rounds below itself a round can still order; an event left further behind is stale
 * @param coinPeriod every voting round whose distance from the candidate is a multiple of this is a coin round
 */
public record Rules(int depth, int coinPeriod, Judges judges) {
    public static final Rules STANDARD = new Rules(24, 10, Judges.ANY);

    public Rules {
        if (depth < 1) {
            throw new IllegalArgumentException("the depth must be at least 1 round, not " + depth);
        }
        // The second voting round must be able to decide: that is what makes a late witness not famous.
        if (coinPeriod < 3) {
            throw new IllegalArgumentException("the coin period must be at least 3 rounds, not " + coinPeriod);
        }
    }

    /** More than two thirds, so that any two supermajorities share an honest creator. */
    static int supermajorityOf(int rosterSize) {
        return 2 * rosterSize / 3 + 1;
    }
}
