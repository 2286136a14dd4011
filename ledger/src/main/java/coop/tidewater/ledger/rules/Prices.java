package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;

/** What things cost. A price of memory is about what a node's heap holds for the thing, with its cell and its two trees. */
public final class Prices {
    public static final long ACCOUNT_BYTES = 320;
    public static final long SPACE_BYTES = 448;
    public static final long NUMBER_PAGE_BYTES = 848;

    private static final long ROLE_BYTES = 8;
    private static final long INVITATION_BYTES = 16;

    private Prices() {}

    public static long of(Role role) {
        return role.isInSpace() ? ROLE_BYTES : INVITATION_BYTES;
    }

    /** What an action draws from its allowance. */
    static long historyBytes(Action action) {
        return action.bytes().length;
    }

    static Quota allowanceFor(Operation operation) {
        return switch (operation) {
            case Operation.Transfer _, Operation.Enrol _, Operation.Invite _, Operation.SetRole _ -> Quota.BUSINESS;
            default -> Quota.PERSONAL;
        };
    }

    /** These must work when every allowance is spent, or nobody could stop the spender or vote for more. */
    static boolean isEssential(Operation operation) {
        return switch (operation) {
            case Operation.RotateKey _,
                    Operation.Propose _,
                    Operation.Approve _,
                    Operation.Enact _,
                    Operation.DismissSteward _,
                    Operation.SetFrozen _ -> true;
            default -> false;
        };
    }

    /** The memory that the signer will answer for, if the operation succeeds. */
    static long signersMemoryBytes(Operation operation, Account signer) {
        return switch (operation) {
            case Operation.CreateSpace _ -> SPACE_BYTES + ROLE_BYTES;
            case Operation.Invite _ -> INVITATION_BYTES;
            case Operation.Join join -> signer.isIn(join.space()) ? 0 : ROLE_BYTES;
            default -> 0;
        };
    }

    /** The memory that only the co-op will answer for: a steward may well enrol all of it. */
    static long coopsMemoryBytes(Operation operation) {
        return operation instanceof Operation.Enrol || operation instanceof Operation.AppointSteward
                ? ACCOUNT_BYTES
                : 0;
    }
}
