package coop.tidewater.client;

import coop.tidewater.protocol.action.Verdict;

/** It is proved that the rules refuse a step of a job. */
public final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Verdict verdict;

    public RefusedException(Verdict verdict) {
        super(verdict.reason());
        this.verdict = verdict;
    }

    public Verdict verdict() {
        return verdict;
    }
}
