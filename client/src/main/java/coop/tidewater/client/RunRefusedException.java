package coop.tidewater.client;

import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.state.RunRecord;

/** It is proved that a pay run cannot go on as it is. Whatever it has paid stays paid, and the rest stays payable. */
public final class RunRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Verdict verdict;
    private final int row;
    private final transient RunRecord record;
    private final transient BlockHeader asOf;

    RunRefusedException(Verdict verdict, int row, RunRecord record, BlockHeader asOf) {
        super(verdict.reason() + ", as of position " + asOf.position());
        this.verdict = verdict;
        this.row = row;
        this.record = record;
        this.asOf = asOf;
    }

    public Verdict verdict() {
        return verdict;
    }

    /** The first that cannot be paid, counted from 0. */
    public int row() {
        return row;
    }

    /** The nodes that answered may lag, and what was lacking may have come since. */
    public BlockHeader asOf() {
        return asOf;
    }

    /** What the ledger had under the run's name, with the rows that are paid. */
    public RunRecord record() {
        return record;
    }
}
