package coop.tidewater.client;

import coop.tidewater.protocol.action.Verdict;

/** One of a job's actions has a receipt which says that the rules refused it. */
public final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Verdict verdict;

    RefusedException(Verdict verdict) {
        super(verdict.reason());
        this.verdict = verdict;
    }

    public Verdict verdict() {
        return verdict;
    }
}
