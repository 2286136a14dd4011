package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.SharedLink;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of every command that can pay from a treasury. */
final class TreasuryOption {
    @Option(
            names = "--from",
            paramLabel = "TREASURY",
            description =
                    "Pay it from there, as a bookkeeper; or approve it, as an officer. The last approval pays it, once for each reference.")
    private @Nullable String treasury;

    boolean isGiven() {
        return treasury != null;
    }

    /** A payment by hand is known by its payee, amount and reference. */
    Operation applyTo(Operation.Transfer payment, Wallet wallet, Session session) {
        if (treasury == null) {
            return payment;
        }
        session.find(new Query.OfCard(payment.recipient()), "account " + AccountName.of(payment.recipient()));
        return new Operation.PayFrom(
                wallet.account(treasury),
                new Operation.PayRequest(
                        payment.recipient(), payment.amount(), payment.reference(), session.lastReadMillis() / 1000));
    }

    /** @param paid what the payer says is paid of an invoice so far */
    Operation applyTo(SharedLink.PaymentRequest link, long amount, OptionalLong paid, Acting acting, Session session) {
        Operation payment = link.payment(amount);
        if (!(payment instanceof Operation.PayRequest)) {
            return applyTo((Operation.Transfer) payment, acting.wallet(), session);
        }
        long payer =
                treasury == null ? acting.signersAccount() : acting.wallet().account(treasury);
        return paid.isPresent()
                ? new Operation.PayDebt(payer, link.debt().orElseThrow(), paid.getAsLong(), amount, false)
                : link.paymentBy(acting.signersAccount(), payer, amount);
    }
}
