package coop.tidewater.client;

import coop.tidewater.protocol.action.Verdict;

/** It is proved that a pay run cannot go on as it is. Whatever it has paid stays paid, and the rest stays payable. */
public final class RunRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Verdict verdict;
    private final int row;

    RunRefusedException(Verdict verdict, int row) {
        super(verdict.reason());
        this.verdict = verdict;
        this.row = row;
    }

    public Verdict verdict() {
        return verdict;
    }

    /** The first that cannot be paid, counted from 0. */
    public int row() {
        return row;
    }
}
