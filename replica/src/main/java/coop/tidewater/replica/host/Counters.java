package coop.tidewater.replica.host;

/** Counts what happened: for metrics, and so that a test of a rare path can prove that the path ran. */
public final class Counters {
    public enum Mark {
        EVENTS_CREATED,
        EVENTS_ADMITTED,
        EVENTS_DUPLICATE,
        EVENTS_REJECTED,
        EVENTS_OVER_LIMIT,
        EVENTS_PARKED,
        EVENTS_PULLED,
        EVENTS_PULLED_WHOLE,
        EVENTS_SERVED,
        EVENTS_REPAIRED,
        RELAYS_ASKED,
        PULLS_REFERRED,
        EVENTS_STALE,
        EVENTS_PRUNED,
        EVENTS_BUFFERED,
        PARENTS_LOOKED_UP,
        PARENTS_AWAITED,
        WAITS_REVIEWED,
        TICKETS_CHECKED,
        TICKETS_FORGED,
        ROUNDS_DECIDED,
        ROUNDS_DECIDED_LATE,
        ROUNDS_WITH_A_PANEL,
        ROUNDS_DRAWN,
        FORKERS_FOUND,
        ACCOMPLICES_SHUNNED,
        FORKS_TAKEN_AS_CLAIMED,
        FORKS_TAKEN_AS_BACKED,
        POLLS,
        TIPS_PASSED_OVER,
        TIPS_CONFIRMED,
        CREATORS_FOUND_COSTLY,
        MESSAGES_OVER_LIMIT,
        MESSAGES_SHED,
        SWEEPS_WITHOUT_PUSHES,
        SWEEPS_VOTING_ONLY,
        SWEEPS_WITH_THE_LEDGER_AT_REST,
        SWEEPS_EXECUTING_FOR_A_MAJORITY,
        OFFENCES,
        ITEMS_CHECKED,
        ITEMS_CHECKED_LATE,
        ITEMS_TRUSTED,
        ITEMS_SIGHTED,

        ITEMS_MERGED,
        ITEMS_CARRIED,
        ITEMS_HANDED_ON,
        ITEMS_SENT_AGAIN,
        ITEMS_ABANDONED,
        FORWARDS_DECLINED,
        FORWARDS_SPOILED,
        SHARES_SPOILED,
        MAJORITIES_SHOWN,
        MAJORITIES_FORGED,
        BLOCKS_COUNTERSIGNED,
        POSITIONS_APPLIED,
        GOSSIP_BYTES_RECEIVED,
        ANSWER_BYTES_RECEIVED,
        BLOCKS_PREPARED,
        BLOCKS_FETCHED,
        BLOCK_BYTES_FETCHED,
        SKIPPED_BLOCKS_FETCHED,
        STRETCHES_LINED,
        CHAINS_FORGED,
        CELLS_FORGED,
        HISTORY_BYTES_FETCHED,
        BLOCKS_REJECTED,
        OUTLINES_FILLED,
        OUTLINES_UNFILLED,
        CERTIFICATES_FETCHED,
        CERTIFICATES_FORGED,
        SNAPSHOTS_BEGUN,
        SNAPSHOTS_REPLACED,
        SNAPSHOTS_RESTORED,
        PIECES_KEPT,
        PIECE_BYTES_KEPT,
        PIECES_FORGED,

        STARTS_FROM_DISK,
        STARTS_AHEAD,
        EPOCHS_ENTERED
    }

    private final long[] counts = new long[Mark.values().length];
    private final Spans spans = new Spans();

    public Spans spans() {
        return spans;
    }

    public void add(Mark mark) {
        add(mark, 1);
    }

    public void add(Mark mark, long count) {
        counts[mark.ordinal()] += count;
    }

    /** From another thread the count may be a little old. */
    public long count(Mark mark) {
        return counts[mark.ordinal()];
    }
}
