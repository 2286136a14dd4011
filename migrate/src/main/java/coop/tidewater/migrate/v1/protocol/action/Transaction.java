package coop.tidewater.migrate.v1.protocol.action;

import coop.tidewater.protocol.crypto.Hash;
import java.util.Optional;

/**
 * What takes a position in the order: a member's action, one payment of a batch, or what the ledger does by itself. Nothing else
 * changes the state, so a position has exactly one. The first byte of the encoding tells the kinds apart.
 */
public sealed interface Transaction permits Action, Payment, Ruling {
    /** Not a copy: never change it. */
    byte[] bytes();

    /** What a receipt names. */
    default Hash id() {
        return Hash.of(bytes());
    }

    /** What it pays into an account, if it succeeds. A batch leaves that to its payments. */
    default Optional<Operation.Credit> credit() {
        return switch (this) {
            case Action action -> action.operation().credit(action.signer());
            case Payment payment ->
                Optional.of(
                        new Operation.Credit(payment.payer(), payment.recipient(), payment.amount(), payment.run()));
            case Ruling _ -> Optional.empty();
        };
    }
}
