package coop.tidewater.ledger;

import coop.tidewater.protocol.action.Verdict;
import java.util.EnumSet;
import java.util.Set;

/**
 * The verdicts that the manual allows for an action.
 *
 * @param effect what changes in the model if it is done
 */
record ModelAnswer(Set<Verdict> allowed, Runnable effect) {
    /** For any reason but that it is paid, or that the ledger cannot tell. */
    static final ModelAnswer REFUSED = new ModelAnswer(
            EnumSet.complementOf(EnumSet.of(Verdict.DONE, Verdict.ALREADY_PAID, Verdict.CANNOT_TELL)), () -> {});

    /** It asks for what is so already. */
    static final ModelAnswer CHANGES_NOTHING = REFUSED.or(Verdict.DONE, true);

    static ModelAnswer done(Runnable effect) {
        return new ModelAnswer(EnumSet.of(Verdict.DONE), effect);
    }

    static ModelAnswer only(Verdict refusal) {
        return new ModelAnswer(EnumSet.of(refusal), () -> {});
    }

    ModelAnswer or(Verdict other, boolean isAllowed) {
        return isAllowed ? or(only(other)) : this;
    }

    ModelAnswer or(ModelAnswer refusal) {
        Set<Verdict> more = EnumSet.copyOf(allowed);
        more.addAll(refusal.allowed);
        return new ModelAnswer(more, effect);
    }

    ModelAnswer then(Runnable more) {
        return new ModelAnswer(allowed, () -> {
            effect.run();
            more.run();
        });
    }

    boolean isAnyRefusal() {
        return allowed.containsAll(REFUSED.allowed);
    }

    @Override
    public String toString() {
        return isAnyRefusal() ? "a refusal" : allowed.toString();
    }
}
