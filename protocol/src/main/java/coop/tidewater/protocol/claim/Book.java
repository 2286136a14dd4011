package coop.tidewater.protocol.claim;

import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.Map;
import java.util.Optional;

/**
 * Says of any {@link Debt} whether one payer owes it or has paid it. The rules decide by this, and clients ask it before they sign.
 *
 * @param access the payer's, at that time
 * @param datedFromSecond when the network began to tell requests apart by their dates. An earlier one is known by its terms alone
 */
public record Book(Source source, long payer, Access access, long timeMillis, long datedFromSecond) {
    /** The accounts' trees. One that does not exist, or that the reader may not see, is empty. */
    public interface Source {
        /** The first entry with that key or a later one. */
        <K, V> Optional<Map.Entry<K, V>> first(Sort<K, V> sort, long owner, K key);

        default <K, V> Optional<V> get(Sort<K, V> sort, long owner, K key) {
            return first(sort, owner, key)
                    .filter(entry -> entry.getKey().equals(key))
                    .map(Map.Entry::getValue);
        }
    }

    /** Empty if there is no such debt. A month that was settled over 400 days ago may be none any more. */
    public Optional<Claim> find(Debt debt) {
        return switch (debt) {
            case Debt.Invoice invoice ->
                written(invoice, Sorts.OFFERS, Sorts.DEBTS, Sorts.PAID)
                        .or(() -> inCreditorsTree(invoice, Sorts.CLAIMS))
                        .or(() -> inCreditorsTree(invoice, Sorts.SETTLED))
                        .filter(found -> found.secret() == invoice.secret()
                                || (invoice.debtor() == payer && invoice.secret() == 0));
            // What ended before version 4 is only in the creditor's tree.
            case Debt.Refund refund ->
                written(refund, Sorts.DEBTS, Sorts.PAID).or(() -> inCreditorsTree(refund, Sorts.SETTLED));
            case Debt.Month month -> written(month, Sorts.DEBTS, Sorts.PAID).or(() -> unwritten(month));
            case Debt.Request request ->
                Optional.of(new Claim(
                        request.name(),
                        request.amount(),
                        isPaid(request) ? request.amount() : 0,
                        0,
                        Claim.Consent.OFFERED,
                        Claim.dayAt(timeMillis),
                        0));
        };
    }

    /** The sorts are in the order in which a claim passes through them, so a client that reads them at different blocks misses none. */
    @SafeVarargs
    private Optional<Claim> written(Debt.Claimed debt, Sort<ClaimKey, Claim>... sorts) {
        ClaimKey key = debt.keyFor(payer);
        if (key.party() == payer && canBeAParty(debt.creditor())) {
            for (Sort<ClaimKey, Claim> sort : sorts) {
                Optional<Claim> found = source.get(sort, payer, key.withParty(debt.creditor()));
                if (found.isPresent()) {
                    return found;
                }
            }
        }
        return Optional.empty();
    }

    private Optional<Claim> inCreditorsTree(Debt.Claimed debt, Sort<ClaimKey, Claim> sort) {
        return source.get(sort, debt.creditor(), debt.keyFor(payer));
    }

    /** A rent owes its months with no claim for any. */
    private Optional<Claim> unwritten(Debt.Month debt) {
        return rentCalled(debt.name(), debt.creditor())
                .filter(_ -> debt.month() > Months.latestAt(timeMillis) - Months.MAX_UNTOUCHED)
                .flatMap(rent -> rent.month(debt.month()));
    }

    public Optional<Rent> rentCalled(String name, long creditor) {
        return Optional.of(creditor)
                .filter(Book::canBeAParty)
                .flatMap(_ -> source.get(Sorts.RENTS_OWED, payer, ClaimKey.of(creditor, name, 0)))
                .or(() -> access.monthly(name, creditor).map(Rent::of));
    }

    private static boolean canBeAParty(long account) {
        return account < Numbering.LIMIT;
    }

    /**
     * Whether a sealed transfer of so much must list the name of a debt that has ended. It has room for few names, so an old invoice counts
     * only for its own amount. The payer's device sees all of them, and seals none of their names.
     */
    public static boolean mustBeListed(ClaimKey key, Claim ended, long amount, long timeMillis) {
        return key.isOfRent()
                ? key.month() >= Months.earliestAt(timeMillis)
                : ended.consent() != Claim.Consent.DECLINED
                        && (!ended.hasLapsedAt(timeMillis) || ended.amount() == amount);
    }

    /** Whether its date is part of what it is. */
    public boolean isDated(Debt.Request request) {
        return request.madeSecond() > 0 && request.madeSecond() >= datedFromSecond;
    }

    /** A payment by terms alone, such as a run's row, counts for every request on those terms that had been made by then. */
    private boolean isPaid(Debt.Request request) {
        if (!isDated(request)) {
            return hasPaidTermsOf(request);
        }
        return source.get(Sorts.PAID_LINKS, payer, PaidLink.of(request)).isPresent()
                || source.get(Sorts.REQUESTS, payer, request.mark())
                        .filter(paid -> paid.madeSecond() >= request.madeSecond())
                        .isPresent();
    }

    /** Whether any request or row with its creditor, amount and name is paid. A link without a name has only its own record. */
    public boolean hasPaidTermsOf(Debt.Request request) {
        return source.get(Sorts.REQUESTS, payer, request.mark()).isPresent()
                || source.get(Sorts.PAID_LINKS, payer, PaidLink.of(request)).isPresent();
    }
}
