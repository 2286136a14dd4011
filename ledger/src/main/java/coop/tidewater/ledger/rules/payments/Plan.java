package coop.tidewater.ledger.rules.payments;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;

/**
 * What a payment would come to, before anything changes. Officers vote only on one that could be made.
 *
 * @param isOwed only then does a closed account take it
 * @param effect writes down what it has paid
 */
record Plan(Outcome outcome, boolean isOwed, Runnable effect) {
    /** It has nothing to do with any debt. */
    static final Plan ORDINARY = new Plan(Outcome.DONE, false, () -> {});

    static Plan owed(Runnable effect) {
        return new Plan(Outcome.DONE, true, effect);
    }

    static Plan refused(Verdict verdict) {
        return refused(Outcome.of(verdict));
    }

    static Plan refused(Outcome outcome) {
        return new Plan(outcome, false, () -> {});
    }

    boolean isRefused() {
        return !outcome.succeeded();
    }

    Plan after(Runnable first) {
        return new Plan(outcome, isOwed, first).then(effect);
    }

    Plan then(Runnable more) {
        return new Plan(outcome, isOwed, () -> {
            effect.run();
            more.run();
        });
    }
}
