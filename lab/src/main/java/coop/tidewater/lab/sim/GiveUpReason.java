package coop.tidewater.lab.sim;

import java.util.Locale;

/** Why a client ended without a receipt. Unlike a real one, it takes the first node's word that its number is used. */
enum GiveUpReason {
    /** The node passed the action's block by snapshot. The {@link FinalAudit} sees that the action is in that block. */
    TOLD_TO_ASK_ANOTHER,
    /** The node no longer keeps that block's receipts. The audit sees to that too. */
    TOLD_ALREADY_USED,
    /** No node had anything to say for as long as the workload's clients wait. */
    TIMED_OUT;

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    String countName() {
        return "given_up_" + label();
    }
}
