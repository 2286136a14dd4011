package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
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

    static Ending of(Action action, Fate fate) {
        return switch (fate) {
            case Fate.Applied(Receipt receipt) -> new Applied(action, receipt);
            case Fate.Displaced _ -> Never.DISPLACED;
            case Fate.Lapsed _ -> Never.EXPIRED;
            case Fate.Open _ -> throw new UnsettledException(action);
        };
    }
}
