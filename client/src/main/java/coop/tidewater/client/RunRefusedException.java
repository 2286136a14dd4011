package coop.tidewater.client;

import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.state.RunRecord;

/** It is proved that a pay run cannot go on as it is. Whatever it has paid stays paid, and the rest stays payable. */
public final class RunRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Verdict verdict;
    private final int row;
    private final transient RunRecord record;

    RunRefusedException(Verdict verdict, int row, RunRecord record) {
        super(verdict.reason());
        this.verdict = verdict;
        this.row = row;
        this.record = record;
    }

    public Verdict verdict() {
        return verdict;
    }

    /** The first that cannot be paid, counted from 0. */
    public int row() {
        return row;
    }

    /** What the ledger had under the run's name, with the rows that are paid. */
    public RunRecord record() {
        return record;
    }
}
