package coop.tidewater.client;

import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells the references that must not be sealed: the ledger counts a payment for a rent or an invoice only by its plain name. It blocks. */
public final class PublicNames {
    /** An invoice that is paid has left the payer's lists, and only its line shows the name, under which the ledger refuses a repeat. */
    private static final int SEARCHED_LINES = 1_000;

    private PublicNames() {}

    /** Whether that text is on the ledger already, as a name between these two. A network of version 1 can seal nothing. */
    public static boolean has(LedgerClient client, long payer, long recipient, String reference) {
        Reading<Account> reading = client.readNewest(new Query.OfAccount(payer)).join();
        Account own = reading.value().orElseThrow();
        Predicate<String> isMeant = name -> PaymentName.same(name, reference);
        return Version1Forms.isInVersion1(client.verifier())
                || own.accessAt(reading.block().timeMillis())
                        .monthlies()
                        .anyMatch(rent -> rent.recipient() == recipient && isMeant.test(rent.name()))
                || (own.tree().isPresent()
                        && isOwed(Dues.ofAnyAge(client, payer).with(recipient), isMeant))
                || wasPaid(client, payer, recipient, isMeant);
    }

    /** In this order, an invoice that is accepted meanwhile is in one of the lists. Asking for the name's hash would let a node guess it. */
    private static boolean isOwed(Dues dues, Predicate<String> isMeant) {
        return Stream.of(dues.offered(), dues.owedBy())
                .flatMap(List::stream)
                .anyMatch(due -> isMeant.test(due.claim().name()));
    }

    private static boolean wasPaid(LedgerClient client, long payer, long recipient, Predicate<String> isMeant) {
        try {
            return Statement.unopened(client, payer)
                    .limit(SEARCHED_LINES)
                    .anyMatch(line ->
                            line.change() < 0 && line.counterparty() == recipient && isMeant.test(line.reference()));
        } catch (CompletionException _) {
            return false; // Old lines that no node gives must not stop a payment.
        }
    }
}
