package coop.tidewater.client.payments;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.wire.Encoder;
import java.util.Optional;

/**
 * What a payment and its repeat have in common, in whichever form and spelling each is asked for or signed. It leaves out all that a repeat
 * reads anew: the date, the month, and what is paid or held so far. {@link PaymentPlan#mayRepeat} tells two with one identity apart.
 *
 * @param payer whose credits they are or, for held ones, who decides
 * @param name a hash of its folded name, or of the hold that it is taken from
 */
public record PaymentId(long payer, long payee, long amount, long name) {
    /** Empty for what is no single payment, and for a sealed one, which must be opened first. */
    public static Optional<PaymentId> of(long signer, Operation operation) {
        if (operation instanceof Operation.SettleEscrow(long account, Escrow.Payout payout)) {
            var hold = new Encoder();
            new Escrow.Payout(payout.escrow().withAmount(1), payout.releases(), 1).encode(hold);
            return Optional.of(new PaymentId(
                    account,
                    payout.credit().recipient(),
                    payout.amount(),
                    Hash.of(hold).first()));
        }
        return transferOf(operation)
                .map(terms -> new PaymentId(
                        operation.credit(signer).orElseThrow().payer(),
                        terms.recipient(),
                        terms.amount(),
                        markOf(terms.reference())));
    }

    /** The transfer that asks for the same by its name. */
    public static Optional<Operation.Transfer> transferOf(Operation operation) {
        return switch (operation) {
            case Operation.Transfer transfer -> Optional.of(transfer);
            case Operation.PayRequest request -> Optional.of(request.transfer());
            case Operation.PayFrom asked -> Optional.of(asked.invoice().transfer());
            case Operation.PayDebt asked ->
                Optional.of(new Operation.Transfer(
                        asked.debt().creditor(),
                        asked.amount(),
                        ClaimReference.of(asked.debt().name())));
            default -> Optional.empty();
        };
    }

    /** A long name and the reference that stands for it have the same. */
    static long markOf(String reference) {
        return ClaimReference.markIn(reference).orElseGet(() -> ClaimKey.markOf(reference));
    }

    /** Files are named by it, so it must never change. */
    public void encode(Encoder out) {
        out.text("commons/payment/1").varint(payer).varint(payee).varint(amount).text(Long.toHexString(name));
    }
}
