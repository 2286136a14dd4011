package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Receipt;

/** The definite answer to an action with a {@link Deadline}. */
public sealed interface Ending {
    /** It took a position. The receipt's outcome says whether the rules allowed it. */
    record Applied(Action action, Receipt receipt) implements Ending {}

    /** It never took a position, and never will. It is safe to sign the same anew. */
    enum Never implements Ending {
        /** No node showed a new block in time, so nothing was signed. */
        UNSENT,
        /** A verified read shows its number free, in a block after its expiry. */
        EXPIRED,
        /** A verified receipt shows that another action has used its number. */
        DISPLACED
    }

    /** What the caller knows of other actions that were signed for the same intention. */
    enum Earlier {
        /** It has proved that none has been applied, or can be. */
        NONE,
        /** Its records show none, but another device may have signed one, or the records may be new. */
        UNSEEN,
        /** One has been applied, or may be. */
        POSSIBLE
    }

    /** Whether it may be said that the intention has not been carried out, and never will be. Nothing else decides that. */
    default boolean isNever(Earlier earlier) {
        if (!(this instanceof Applied(Action action, Receipt receipt))) {
            return earlier != Earlier.POSSIBLE;
        }
        Verdict verdict = receipt.outcome().verdict();
        return verdict != Verdict.DONE
                && verdict != Verdict.APPROVED
                && switch (earlier) {
                    case NONE -> true;
                    case UNSEEN -> !mayAnswerARepeat(verdict, action);
                    case POSSIBLE -> false;
                };
    }

    /** Whether the rules may give that refusal because the same has been done before. */
    private static boolean mayAnswerARepeat(Verdict verdict, Action action) {
        return switch (verdict) {
            case ALREADY_PAID,
                    PAID_MEANWHILE,
                    CLAIM_EXISTS,
                    BEYOND_CLAIM,
                    NO_SUCH_CLAIM,
                    NOT_DUE,
                    CANNOT_TELL,
                    REQUEST_TOO_OLD,
                    ROW_REFUSED,
                    NO_SUCH_SCHEDULE,
                    NO_SUCH_ESCROW,
                    MANDATE_EXISTS,
                    UNFIT_CHANGE,
                    VERSION_DIFFERS,
                    ALREADY_ENROLLED,
                    ALREADY_TAKEN,
                    ALREADY_IN_SPACE,
                    NOT_IN_SPACE,
                    ALREADY_ERASED,
                    ALREADY_VOTED,
                    ALREADY_OPEN,
                    NOT_ELECTED,
                    NO_SUCH_PROPOSAL -> true;
            // The first payment may have spent the allowance, and the rules look at these before they look at the debt.
            case NO_MANDATE, NO_VOTE, PAYER_LOCKED ->
                action.credit()
                        .filter(credit -> credit.payer() != action.signer())
                        .isPresent();
            default -> false;
        };
    }

    static Ending of(Action action, Fate fate) {
        return switch (fate) {
            case Fate.Applied(Receipt receipt) -> new Applied(action, receipt);
            case Fate.Displaced _ -> Never.DISPLACED;
            case Fate.Lapsed _ -> Never.EXPIRED;
            case Fate.Open _ -> throw new UnsettledException(action);
        };
    }
}
