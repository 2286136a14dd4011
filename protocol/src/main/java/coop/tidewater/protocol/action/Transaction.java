package coop.tidewater.protocol.action;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import java.util.Optional;
import java.util.OptionalLong;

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

    /** The account that it acts for, if any. */
    default OptionalLong actor() {
        return switch (this) {
            case Action action -> OptionalLong.of(action.signer());
            case Payment payment -> OptionalLong.of(payment.payer());
            case Ruling _ -> OptionalLong.empty();
        };
    }

    /** What it pays into an account, if it succeeds. A batch leaves that to its payments. */
    default Optional<Operation.Credit> credit() {
        return Optional.empty();
    }

    /** The same once its outcome is known, which names the account that an opening balance is for, or the post of a sealed reference. */
    default Optional<Operation.Credit> credit(Outcome outcome) {
        if (this instanceof Action action
                && action.operation() instanceof SealedTransfer sealed
                && outcome.succeeded()) {
            return Optional.of(
                    sealed.creditWithPost(action.signer(), outcome.created().orElseThrow()));
        }
        return this instanceof Action action
                        && action.operation() instanceof OfferWithBalance offer
                        && outcome.succeeded()
                ? Optional.of(
                        offer.creditBetween(action.signer(), outcome.created().orElseThrow()))
                : credit();
    }

    static Transaction of(byte[] bytes) {
        return switch (new Decoder(bytes).octet()) {
            case Ruling.KIND -> Decoder.whole(bytes, Ruling::decode);
            case Payment.KIND, Payment.KIND_OF_HELD -> Decoder.whole(bytes, Payment::decode);
            default -> Action.of(bytes);
        };
    }
}
