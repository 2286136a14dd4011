package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.SealedReference;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.api.Response;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "reference", description = "Erase a payment's sealed reference, or let new keys read old ones.")
public final class ReferenceCommands {
    @Command(name = "erase", description = "As its payer or payee, erase it for both. The payment stays.")
    void erase(
            @Mixin Acting acting,
            @Parameters(paramLabel = "POSITION", description = "The payment's, from a statement.") long position)
            throws IOException {
        acting.perform(session -> {
            Response.Entry entry = session.entryAt(position);
            SealedReference sealed = Optional.of(entry.transaction())
                    .filter(paid -> paid instanceof Action action && action.operation() instanceof SealedTransfer)
                    .flatMap(paid -> paid.credit(entry.receipt().outcome()))
                    .flatMap(credit -> SealedReference.in(credit.reference()))
                    .orElseThrow(() -> new CommandException("position " + position + " has no sealed reference"));
            return session.client().erasureOf(sealed.post()).join();
        });
    }

    @Command(
            name = "share",
            description =
                    "Let an account's present keys read the references of its payments with you, as after its recovery. Name your own for all.")
    void share(
            @Mixin Acting acting,
            @Parameters(paramLabel = "ACCOUNT", description = MemberCommands.ACCOUNT_HELP) String account)
            throws IOException {
        long party = acting.wallet().account(account);
        try (Session session = acting.open()) {
            long count = new SealedReferences(session.client(), session.accountOf(acting.key()))
                    .shareWith(party, session.signerOf(acting.key(), true));
            acting.home().say("References shared with " + AccountName.of(party) + ": " + count + ".");
        }
    }
}
