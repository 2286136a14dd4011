package coop.tidewater.replica.host;

import coop.tidewater.protocol.block.BlockHeader;

/**
 * When a node stops following blocks and takes a snapshot instead.
 *
 * @param actions it does if that skips more actions than this
 * @param blocks or more blocks than this
 * @param stuckMillis or if peers have been ahead this long, and none has given it the next block
 * @param stateActions if it gains nothing by replaying, it skips as few as this: what takes as long as a snapshot of its state
 */
public record ReplayLimit(long actions, long blocks, int stuckMillis, long stateActions) {
    /** A snapshot takes as much of the processor as replaying about so many actions for each account. */
    private static final double ACTIONS_PER_ACCOUNT = 0.5;

    /** Fewer take only seconds, which is not worth a gap in the history. */
    private static final long MIN_SKIPPED_ACTIONS = 1_000_000;

    /** For a state of unknown size. */
    public static final ReplayLimit STANDARD = new ReplayLimit(2_500_000, 8192, 10_000);

    /** An archive wants every block, and leaves a gap only if it can get them from nobody. */
    public static final ReplayLimit ARCHIVE = new ReplayLimit(Long.MAX_VALUE, Long.MAX_VALUE, 120_000);

    public ReplayLimit(long actions, long blocks, int stuckMillis) {
        this(actions, blocks, stuckMillis, actions);
    }

    /** For a state of that size. A node that never skips by choice still does not. */
    public ReplayLimit withAccounts(long accounts) {
        long ofState = (long) (ACTIONS_PER_ACCOUNT * (double) accounts);
        return actions == Long.MAX_VALUE
                ? this
                : new ReplayLimit(Math.max(MIN_SKIPPED_ACTIONS, ofState), blocks, stuckMillis, ofState);
    }

    public boolean isExceededBetween(BlockHeader own, BlockHeader snapshot) {
        return snapshot.position() - own.position() > actions || snapshot.height() - own.height() > blocks;
    }
}
