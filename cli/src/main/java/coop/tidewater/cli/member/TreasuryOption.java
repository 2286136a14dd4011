package coop.tidewater.cli.member;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.proof.Query;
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

    /** @param payment a transfer or a request */
    Operation applyTo(Operation payment, Wallet wallet, Session session) {
        if (treasury == null) {
            return payment;
        }
        if (payment instanceof Operation.Transfer(long recipient, long amount, String reference)) {
            session.find(new Query.OfCard(recipient), "account " + AccountName.of(recipient));
            return applyTo(
                    new Operation.PayRequest(recipient, amount, reference, session.lastReadMillis() / 1000),
                    wallet,
                    session);
        }
        long payer = wallet.account(treasury);
        var request = (Operation.PayRequest) payment;
        if (ClaimCode.in(request.madeSecond())
                .filter(code -> code.debtor() != payer)
                .isPresent()) {
            throw new CommandException(
                    "nothing was sent, because a treasury can pay only an invoice that is made out to it."
                            + " Ask the payee to withdraw this one, and to invoice " + AccountName.of(payer)
                            + ". A payment by hand would leave it open");
        }
        return new Operation.PayFrom(payer, request);
    }
}
