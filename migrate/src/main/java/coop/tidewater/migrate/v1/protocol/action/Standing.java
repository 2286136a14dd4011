package coop.tidewater.migrate.v1.protocol.action;

import coop.tidewater.migrate.v1.protocol.access.Access;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.NumberedAccount;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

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
    /** Its co-op has frozen the account, or a vote holds it or this key back. Not final. */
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
                yield ofKey(action, signer.account(), timeMillis);
            }
        };
    }

    private static Standing ofKey(Action action, Account signer, long timeMillis) {
        if (signer.extended().isEmpty() && !signer.frozen()) {
            return action.key().equals(signer.key()) ? OPEN : WRONG_KEY;
        }
        Access access = signer.accessAt(timeMillis);
        if (!access.keys().contains(action.key())) {
            return signer.frozen() ? FROZEN : WRONG_KEY;
        }
        OptionalLong ward = wardOf(action.operation());
        // A freeze silences no guardian, or an operator could help a thief, or keep a member from recovering.
        // Nor does a lock, or whoever guards two guardians of each other could lock both for good.
        boolean mayAct = ward.equals(OptionalLong.of(action.signer()))
                ? !signer.frozen() || isFirstObjection(action, signer, timeMillis)
                : ward.isPresent() ? access.keeps(action.key()) : !signer.frozen() && access.empowers(action.key());
        return mayAct ? OPEN : FROZEN;
    }

    /** The account on whose keys or board this is a vote. */
    private static OptionalLong wardOf(Operation operation) {
        return switch (operation) {
            case Operation.Vote(long account, Motion motion)
            when !Motion.isOfMandate(motion) -> OptionalLong.of(account);
            case Operation.Recover recover -> OptionalLong.of(recover.account());
            default -> OptionalLong.empty();
        };
    }

    /**
     * A key that has not voted can always halt its account. No freeze and no quota stops that, or an operator, or a thief who has
     * used up the allowances, could keep the owner from objecting. It always succeeds, so it cannot be repeated.
     */
    public static boolean isFirstObjection(Action action, Account signer, long timeMillis) {
        if (!(action.operation() instanceof Operation.Vote(long account, Motion.Halt _))
                || account != action.signer()
                || signer.extended().isEmpty()) {
            return false;
        }
        Access access = signer.accessAt(timeMillis);
        OptionalInt voter = access.voter(account, account, action.key());
        boolean hasOthers =
                access.keys().size() > 1 || !access.board().trustees().isEmpty();
        return hasOthers
                && voter.isPresent()
                && access.motionsOf(voter.getAsInt()).isEmpty();
    }
}
