package coop.tidewater.client;

import coop.tidewater.protocol.action.PaymentName;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a payment to one payee could be for. Only the payer knows which, so a client offers these and does not guess from amounts or dates.
 *
 * @param offers the debts that the payer has accepted, and each rent's coming month: invoices, refunds, and then months, the oldest first
 * @param unaccepted the invoices that it has not accepted, and the months of held rents. Only their names pay them
 */
public record Payables(List<Due> offers, List<Due> unaccepted) {
    private static final Comparator<Due> ORDER = Comparator.comparingLong(
                    (Due due) -> due.key().slot())
            .thenComparing(due -> PaymentName.fold(due.claim().name()));

    public static final Payables NONE = new Payables(List.of(), List.of());

    public Payables {
        offers = offers.stream().sorted(ORDER).toList();
        unaccepted = unaccepted.stream().sorted(ORDER).toList();
    }

    /** What a payment with that reference goes to now, in the ledger's order. A rent goes before an invoice of its name. */
    public List<Due> called(String reference) {
        List<Due> named = all().filter(due -> !due.isAhead() && due.isCalled(reference))
                .sorted(ORDER)
                .toList();
        boolean isRent = named.stream().anyMatch(due -> due.key().isOfRent());
        return named.stream().filter(due -> due.key().isOfRent() == isRent).toList();
    }

    /** The one debt that takes all of such a payment, if there is one. */
    public Optional<Due> paidBy(String reference, long amount) {
        return called(reference).stream()
                .findFirst()
                .filter(first -> amount <= first.claim().left());
    }

    /** Whether the payer must choose one of the offers, or say that the payment is for none. */
    public boolean needsChoice(String reference) {
        return !offers.isEmpty() && called(reference).isEmpty();
    }

    public Stream<Due> all() {
        return Stream.concat(offers.stream(), unaccepted.stream());
    }
}
