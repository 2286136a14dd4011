package coop.tidewater.replica.host;

import coop.tidewater.replica.Tuning;
import java.util.Map;

/**
 * Whose actions the node takes at the moment. This is the one place where an action is refused for load. It is a value,
 * so that any thread can refuse by it before a signature is checked. Only checked actions shape it, so a forger cannot
 * have another refused.
 *
 * @param node {@link Submission#TAKEN}, unless the node takes nobody's actions
 * @param patienceMillis by when a first copy, at whatever node, should have had its turn. See {@link RepeatLog}
 * @param accounts if an account is here, it has a line of its own, and only a full co-op can overrule that
 */
public record AdmissionPolicy(
        Submission node, long patienceMillis, Map<Integer, Pressure> coops, Map<Long, Pressure> accounts) {
    public static final AdmissionPolicy OPEN =
            new AdmissionPolicy(Submission.TAKEN, Tuning.PATIENCE_MILLIS, Map.of(), Map.of());

    public enum Pressure {
        NONE,

        /** Its line is so long that a copy, which some other node is likely to hold, would only lengthen it. */
        LATE,

        /** It holds as much memory as it may. */
        FULL;

        public static Pressure max(Pressure one, Pressure other) {
            return one.compareTo(other) > 0 ? one : other;
        }
    }

    public Submission judge(IncomingAction action) {
        if (node != Submission.TAKEN) {
            return node;
        }
        Pressure coop = coops.getOrDefault(action.coop(), Pressure.NONE);
        Pressure own = accounts.get(action.account());
        boolean isOwn = own != null && coop != Pressure.FULL;
        Pressure pressure = own != null && isOwn ? own : coop;
        if (pressure == Pressure.FULL || (pressure == Pressure.LATE && action.isRepeat() && !action.isOverdue())) {
            return isOwn ? Submission.OVER_SHARE : Submission.OVERLOADED;
        }
        return Submission.TAKEN;
    }

    /** The same, for a sender whose first copies wait so long. */
    public AdmissionPolicy waitingAtLeast(long millis) {
        return millis <= patienceMillis ? this : new AdmissionPolicy(node, millis, coops, accounts);
    }

    /** The same, unless the node as a whole has a reason to refuse. */
    public AdmissionPolicy unless(Submission state) {
        return state == Submission.TAKEN ? this : new AdmissionPolicy(state, patienceMillis, coops, accounts);
    }
}
