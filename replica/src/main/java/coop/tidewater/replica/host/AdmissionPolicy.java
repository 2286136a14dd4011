package coop.tidewater.replica.host;

import java.util.Map;

/**
 * Whose actions the node takes at the moment. This is the one place where an action is refused for load. It is a value,
 * so that any thread can refuse by it before a signature is checked. Only checked actions shape it, so a forger cannot
 * have another refused.
 *
 * @param node {@link Submission#TAKEN}, unless the node takes nobody's actions
 * @param accounts if an account is here, it has a line of its own, and only a full co-op can overrule that
 */
public record AdmissionPolicy(Submission node, Map<Integer, Pressure> coops, Map<Long, Pressure> accounts) {
    public static final AdmissionPolicy OPEN = new AdmissionPolicy(Submission.TAKEN, Map.of(), Map.of());

    /** A bulk sender goes faster until something is refused, and one refusal in a window is enough to slow it. */
    private static final int ONE_BRAKED_IN = 256;

    public enum Pressure {
        NONE,

        /** Its line is so long that a copy, which some other node is likely to hold, would only lengthen it. */
        LATE,

        /** It holds as much memory as it may. */
        FULL
    }

    public Submission judge(IncomingAction action) {
        if (node != Submission.TAKEN) {
            return node;
        }
        Pressure coop = coops.getOrDefault(action.coop(), Pressure.NONE);
        Pressure own = accounts.get(action.account());
        if (own == null || coop == Pressure.FULL) {
            return refuses(coop, action.isRepeat()) ? Submission.OVERLOADED : Submission.TAKEN;
        }
        boolean isBraked = action.item().tag() % ONE_BRAKED_IN == 0;
        return refuses(own, action.isRepeat() || isBraked) ? Submission.OVER_SHARE : Submission.TAKEN;
    }

    private static boolean refuses(Pressure pressure, boolean ifLate) {
        return pressure == Pressure.FULL || (pressure == Pressure.LATE && ifLate);
    }

    /** The same, unless the node as a whole has a reason to refuse. */
    public AdmissionPolicy unless(Submission state) {
        return state == Submission.TAKEN ? this : new AdmissionPolicy(state, coops, accounts);
    }
}
