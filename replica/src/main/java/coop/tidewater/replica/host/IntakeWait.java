package coop.tidewater.replica.host;

/**
 * The length of round that the queue of clients' actions calls for. Ordering gets the processor before the client API does, so a node that
 * has too little still orders at full pace, in nearly empty rounds, while actions wait to be checked. See journal v4-rounds-in-an-overload.
 */
final class IntakeWait {
    /** Longer rounds would save little more. */
    private static final long LONGEST_ROUND_MILLIS = 100;

    /** A gateway keeps most of its backlog to itself, so a node sees only the tip. */
    private static final int ROUND_TIMES_WAIT = 2;

    /** A collection or a compilation holds up fewer than a third of so many. */
    private static final int SWEEPS_KEPT = 9;

    private final TrimmedMean waitMillis = new TrimmedMean(SWEEPS_KEPT);
    private long sumMillis;
    private int actions;
    private int lateActions;

    void add(long millis, boolean isLate) {
        sumMillis += Math.min(millis, LONGEST_ROUND_MILLIS);
        actions++;
        lateActions += isLate ? 1 : 0;
    }

    /** It counts only if most were late, since any client can make its own actions wait. */
    void sweep() {
        waitMillis.add(2 * lateActions > actions ? sumMillis / actions : 0);
        sumMillis = 0;
        actions = 0;
        lateActions = 0;
    }

    double roundMillis() {
        return Math.min(ROUND_TIMES_WAIT * waitMillis.get(), LONGEST_ROUND_MILLIS);
    }
}
