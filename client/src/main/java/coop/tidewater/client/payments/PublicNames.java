package coop.tidewater.client.payments;

import coop.tidewater.client.Due;
import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.SealedReference;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.claim.Book;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Tells the references that must not be sealed: the ledger counts a payment for a rent or an invoice only by its plain name. It blocks. */
public final class PublicNames {
    /** An invoice that was paid before version 4 has left the payer's lists, and only its line shows the name, under which the ledger refuses a repeat. */
    private static final int SEARCHED_LINES = 1_000;

    private PublicNames() {}

    /**
     * The {@link SealedTransfer#otherNames} for that reference. Any that this misses only make the ledger refuse the transfer.
     *
     * @return empty if the text is on the ledger already, as a name between these two, or if the network is of version 1
     */
    public static Optional<List<Long>> besides(
            LedgerClient client, long payer, long recipient, long amount, String reference) {
        return besides(client, payer, recipient, amount, reference, account -> linesOf(client, account));
    }

    /** The same for a caller that keeps {@link #linesOf}. */
    public static Optional<List<Long>> besides(
            LedgerClient client,
            long payer,
            long recipient,
            long amount,
            String reference,
            LongFunction<List<StatementLine>> linesOf) {
        Reading<Account> reading = client.readNewest(new Query.OfAccount(payer)).join();
        if (Version1Forms.isInVersion1(client.verifier())) {
            return Optional.empty();
        }
        List<Long> marks = namesOf(client, payer, reading, recipient, amount, linesOf).stream()
                .map(ClaimKey::markOf)
                .distinct()
                .toList();
        // A rent that was forgiven and has ended is in no list and on no line.
        Account own = reading.value().orElseThrow();
        Collected settled =
                own.collected().explainedBy(own.accessAt(reading.block().timeMillis()));
        return marks.contains(ClaimKey.markOf(reference)) || settled.hasName(reference, recipient)
                ? Optional.empty()
                : Optional.of(listed(marks, settled, recipient));
    }

    /** The last marks are of old lines, which may name nothing. So they give way to the settled rents. */
    public static List<Long> listed(List<Long> marks, Collected settled, long recipient) {
        for (int count = Math.min(marks.size(), SealedTransfer.MAX_NAMES); ; count--) {
            List<Long> kept = marks.subList(0, count);
            List<Long> all = Stream.concat(kept.stream(), settled.namesBesides(recipient, kept).stream())
                    .toList();
            if (all.size() <= SealedTransfer.MAX_NAMES) {
                return all;
            }
        }
    }

    /** It reads them all, since asking for one name's hash would let a node guess it. */
    private static List<String> namesOf(
            LedgerClient client,
            long payer,
            Reading<Account> reading,
            long recipient,
            long amount,
            LongFunction<List<StatementLine>> linesOf) {
        Account own = reading.value().orElseThrow();
        var names = new ArrayList<String>();
        own.accessAt(reading.block().timeMillis())
                .monthlies()
                .filter(rent -> rent.recipient() == recipient)
                .map(Mandate.Monthly::name)
                .forEach(names::add);
        if (own.tree().isPresent()) {
            // In this order, an invoice that is accepted meanwhile is in one of the lists.
            Dues dues = Dues.at(client, payer, reading).with(recipient);
            dues.rents().byIt().forEach(each -> names.add(each.rent().name()));
            dues.offered().forEach(due -> names.add(due.claim().name()));
            dues.owedBy().forEach(due -> names.add(due.claim().name()));
            dues.paidBy().stream()
                    .filter(due -> Book.mustBeListed(
                            due.key(), due.claim(), amount, reading.block().timeMillis()))
                    .sorted(Comparator.comparingLong((Due due) -> due.claim().day())
                            .reversed())
                    .forEach(due -> names.add(due.claim().name()));
        }
        linesOf.apply(payer).stream()
                .filter(line -> line.counterparty() == recipient)
                .map(StatementLine::reference)
                .forEach(names::add);
        return names;
    }

    /** The payer's recent payments that have a plain reference. */
    public static List<StatementLine> linesOf(LedgerClient client, long payer) {
        var lines = new ArrayList<StatementLine>();
        try {
            Statement.unopened(client, payer)
                    .limit(SEARCHED_LINES)
                    .filter(line -> line.change() < 0 && !line.reference().isEmpty())
                    .filter(line -> SealedReference.in(line.reference()).isEmpty())
                    .forEach(lines::add);
        } catch (CompletionException _) {
            // Old lines that no node gives must not stop a payment.
        }
        return lines;
    }
}
