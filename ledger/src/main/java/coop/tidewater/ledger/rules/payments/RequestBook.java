package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.quotas.Meter;
import coop.tidewater.ledger.rules.quotas.Prices;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.claim.PaidLink;
import coop.tidewater.protocol.state.PaidRequests;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Records the requests that each account pays. A link's date is kept until it lapses, when no payment can name it any more. Terms that a
 * row or an undated request can name are kept for ever, whatever has paid them. Without room for the record, the payment is refused.
 */
public record RequestBook(Records records, Trees trees, Meter meter, long timeMillis) {
    /** For a requester whose clock is fast. */
    static final long MAX_POSTDATING_SECONDS = 3_600;

    /** That payment, with the record of its link. Marks are hashes, so the records that follow it are a fair sample to sweep. */
    Settlement withLink(long payer, Debt.Request request, Settlement payment) {
        Entries<PaidLink, Boolean> links = trees.of(Sorts.PAID_LINKS, payer);
        PaidLink link = PaidLink.of(request);
        List<PaidLink> lapsed = Stream.of(new PaidLink(link.mark(), 0), new PaidLink(link.mark() + 1, 0))
                .flatMap(first -> links.from(first, ClaimBook.SWEPT).entries().stream())
                .map(Map.Entry::getKey)
                .filter(old -> old.hasLapsedAt(timeMillis))
                .distinct()
                .toList();
        long bytes = Prices.REQUEST_BYTES * (1 - lapsed.size());
        // The mark of one without a name covers its date, so its terms lapse with it.
        boolean isNamed = !PaymentName.fold(request.name()).isEmpty();
        long termsBytes = isNamed ? bytesFor(payer, Stream.of(request)) : 0;
        return ifRoom(payer, bytes + termsBytes, payment).then(() -> {
            lapsed.forEach(links::remove);
            links.put(link, true);
            meter.hold(payer, bytes);
            if (isNamed) {
                note(payer, request.mark(), PaidRequests.Entry.OF_LINKS);
            }
        });
    }

    /** The same with the record of its terms. */
    Settlement withTerms(long payer, Debt.Request request, Settlement payment) {
        return ifRoom(payer, bytesFor(payer, Stream.of(request)), payment).then(() -> noteTerms(payer, request, false));
    }

    private Settlement ifRoom(long payer, long bytes, Settlement payment) {
        return payment.isRefused() || hasRoom(payer, bytes) ? payment : Settlement.refused(Verdict.OVER_BUDGET);
    }

    boolean hasRoom(long payer, long bytes) {
        return meter.limitsOf(records.accounts().get(payer).orElseThrow()).allow(bytes);
    }

    long bytesFor(long payer, Stream<Debt.Request> terms) {
        return Prices.REQUEST_BYTES
                * terms.map(Debt.Request::mark)
                        .distinct()
                        .filter(mark ->
                                trees.of(Sorts.REQUESTS, payer).get(mark).isEmpty())
                        .count();
    }

    Optional<PaidRequests.Entry> termsOf(long payer, Debt.Request request) {
        return trees.of(Sorts.REQUESTS, payer).get(request.mark());
    }

    /** Whether this very request is paid, and not only another on its terms. */
    boolean hasExactly(long payer, Debt.Request request) {
        return request.madeSecond() > 0
                && (trees.of(Sorts.PAID_LINKS, payer).get(PaidLink.of(request)).isPresent()
                        || termsOf(payer, request)
                                .filter(paid -> paid.madeSecond() == request.madeSecond())
                                .isPresent());
    }

    /** The caller has seen to the room. The record counts for every request on those terms that was made until then. */
    void noteTerms(long payer, Debt.Request request, boolean byRow) {
        long second = request.madeSecond() > 0 ? request.madeSecond() : timeMillis / 1000;
        note(payer, request.mark(), new PaidRequests.Entry(second, byRow));
    }

    private void note(long payer, long mark, PaidRequests.Entry paid) {
        Entries<Long, PaidRequests.Entry> terms = trees.of(Sorts.REQUESTS, payer);
        Optional<PaidRequests.Entry> before = terms.get(mark);
        terms.put(mark, before.map(paid::and).orElse(paid));
        meter.hold(payer, before.isEmpty() ? Prices.REQUEST_BYTES : 0);
    }
}
