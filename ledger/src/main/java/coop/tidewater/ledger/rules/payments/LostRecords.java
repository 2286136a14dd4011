package coop.tidewater.ledger.rules.payments;

import coop.tidewater.ledger.rules.Records;
import coop.tidewater.ledger.rules.Trees;
import coop.tidewater.ledger.rules.VersionEnds;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Collected;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.PaidRequests;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Optional;

/**
 * What versions 1 to 3 kept only in part. Where one of them may have lost the record that would stop a payment, the verdict is <em>cannot
 * tell</em>, until the signer says that the statement shows no such payment. Nothing adds to these doubts.
 */
public record LostRecords(Records records, Trees trees, VersionEnds ends, long timeMillis) {
    /** Version 1 paid requests by transfers, which left no marks. It had no officers who could pay. */
    boolean mayBeOfVersion1(Debt.Request request) {
        return ends.firstMillis() >= 0
                && request.madeSecond() <= ends.firstMillis() / 1000 + RequestBook.MAX_POSTDATING_SECONDS;
    }

    /** Whether its mark can have been dropped for want of room. One that is dated, or has no name, must have been made by then. */
    boolean mayHaveDropped(long payer, Debt.Request request, boolean isDated) {
        long completeFromSecond = completeFromSecond(payer);
        boolean isKnownByTerms = !isDated && !PaymentName.fold(request.name()).isEmpty();
        return completeFromSecond > 0
                && (isKnownByTerms || request.madeSecond() < completeFromSecond)
                && (mayHaveDropped(payer, request, Kind.REQUESTS) || mayHaveDropped(payer, request, Kind.ROWS));
    }

    /** The same for a row, which another row's mark never stops. */
    boolean mayHaveDroppedARequestLike(long payer, Debt.Request row) {
        return completeFromSecond(payer) > 0 && mayHaveDropped(payer, row, Kind.REQUESTS);
    }

    private enum Kind {
        REQUESTS,
        ROWS
    }

    /** Version 2 kept no filter. */
    private boolean mayHaveDropped(long payer, Debt.Request request, Kind kind) {
        return trees.of(Sorts.DROPPED_REQUESTS, payer)
                .get(kind == Kind.ROWS)
                .map(filter -> filter.mayHave(request.mark()))
                .orElse(true);
    }

    private long completeFromSecond(long payer) {
        return ends.lastMillis() < 0
                ? 0
                : trees.of(Sorts.REQUESTS_SUMMARY, payer)
                        .get(true)
                        .map(PaidRequests::completeFromSecond)
                        .orElse(0L);
    }

    /** Whether they settled a month of that rent which is not over. They kept only a short hash of its name. */
    boolean hasCollected(long payer, long creditor, String name) {
        return inAnOpenMonth(
                payer,
                (collected, month, access) -> collected.mayHaveAny(creditor, month)
                        && collected.of(name, creditor, month, access) == Collected.Known.SETTLED);
    }

    /** The same for any rent to that creditor whose name has none of those marks. */
    boolean hasCollectedBesides(long payer, long creditor, List<Long> marks) {
        return inAnOpenMonth(
                payer,
                (collected, month, access) -> collected.explainedBy(access).hasBesides(creditor, month, marks));
    }

    /** Whether any name, to anybody, could be that of a rent whose record for an open month is unreadable, or gone. */
    boolean hasCollectedAnUnknownRent(long payer) {
        return inAnOpenMonth(payer, Collected::mayLackAny);
    }

    private interface MonthTest {
        boolean holds(Collected collected, long month, Access access);
    }

    private boolean inAnOpenMonth(long payer, MonthTest test) {
        Account account = records.accounts().get(payer).orElseThrow();
        return !account.collected().marks().isEmpty()
                && Months.openAt(timeMillis)
                        .anyMatch(month -> test.holds(account.collected(), month, account.accessAt(timeMillis)));
    }

    /** Whether the record of the invoice's refund can be missing, or be that of an earlier invoice with its name. */
    boolean mayHaveRefunded(long seller, ClaimKey key, Claim invoice, Optional<Claim> refund) {
        return (refund.isEmpty() && invoice.hasLapsedAt(ends.lastMillis())) || doubtsRefundOf(seller, key);
    }

    boolean doubtsRefundOf(long seller, ClaimKey invoice) {
        return ends.secondMillis() >= 0
                && trees.of(Sorts.DOUBTFUL_REFUNDS, seller).get(invoice).isPresent();
    }

    void endDoubtAboutRefundOf(long seller, ClaimKey invoice) {
        trees.of(Sorts.DOUBTFUL_REFUNDS, seller).remove(invoice);
    }
}
