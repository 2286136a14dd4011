package coop.tidewater.protocol.action;

import coop.tidewater.protocol.state.NumberedAccount;
import java.util.Optional;

/** Whether an action with a good signature can take a position. All but {@link #OPEN} leave no trace in the order. */
public enum Standing {
    OPEN,
    /** The number is used, by this action or by another. Final. */
    NUMBER_USED,
    /** The number can no longer be used, and the account no longer says whether it was. Final. */
    NUMBER_RETIRED,
    /** Final. */
    EXPIRED,
    /** The number is above {@link Action#highestNumberAt}. Not final, since that rises. */
    NUMBER_TOO_HIGH,
    /** Not final: the account may be enrolled in a later block. */
    UNKNOWN_SIGNER,
    /** Not final: the signer may rotate to this key in a later block. */
    WRONG_KEY,
    /** Not final: the account may be unfrozen in a later block. */
    FROZEN;

    /** An action's standing against its signer's account, in a block of the given time. */
    public static Standing of(Action action, Optional<NumberedAccount> signer, long timeMillis) {
        return signer.map(account -> of(action, account, timeMillis))
                .orElse(action.hasExpiredAt(timeMillis) ? EXPIRED : UNKNOWN_SIGNER);
    }

    /** The number comes first, so that an action that was applied is never reported as merely expired. */
    private static Standing of(Action action, NumberedAccount signer, long timeMillis) {
        return switch (signer.use()) {
            case USED -> NUMBER_USED;
            case RETIRED -> NUMBER_RETIRED;
            case FREE -> {
                if (action.hasExpiredAt(timeMillis)) {
                    yield EXPIRED;
                }
                if (action.number() > Action.highestNumberAt(timeMillis)) {
                    yield NUMBER_TOO_HIGH;
                }
                if (signer.account().frozen()) {
                    yield FROZEN;
                }
                yield action.key().equals(signer.account().key()) ? OPEN : WRONG_KEY;
            }
        };
    }
}
