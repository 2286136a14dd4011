package coop.tidewater.ledger.rules.payments;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;

/**
 * What a payment would come to, before anything changes. Officers vote only on one that could be made.
 *
 * @param isOwed only then does a closed account take it
 * @param effect writes down what it has paid
 */
record Settlement(Outcome outcome, boolean isOwed, Runnable effect) {
    /** It has nothing to do with any debt. */
    static final Settlement ORDINARY = new Settlement(Outcome.DONE, false, () -> {});

    static Settlement owed(Runnable effect) {
        return new Settlement(Outcome.DONE, true, effect);
    }

    static Settlement refused(Verdict verdict) {
        return refused(Outcome.of(verdict));
    }

    static Settlement refused(Outcome outcome) {
        return new Settlement(outcome, false, () -> {});
    }

    boolean isRefused() {
        return !outcome.succeeded();
    }

    Settlement after(Runnable first) {
        return new Settlement(outcome, isOwed, first).then(effect);
    }

    Settlement then(Runnable more) {
        return new Settlement(outcome, isOwed, () -> {
            effect.run();
            more.run();
        });
    }
}
