package coop.tidewater.client.payments;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Looks on a payer's proved statement for what any of their devices has paid. It blocks, and fails if no node gives that statement. */
public record EqualPayments(LedgerClient client, long payer, Reading<Account> present) {
    /** As on the members' page. */
    private static final Duration RECENT = Duration.ofDays(35);

    private static final int RECENT_LINES = 1_000;

    public Optional<StatementLine> newestSince(long fromMillis, Operation.Transfer terms) {
        return linesSince(fromMillis).filter(line -> mayPay(line, terms)).findFirst();
    }

    /**
     * The newest after that position, of which the ledger would not know the wish for a repeat. It goes as far back as {@code doubt} says.
     *
     * @param looksAtRecent it also goes through the recent lines
     * @param sealedHere opens what the asker has sealed, even if that has been erased
     */
    public Optional<StatementLine> twinOf(
            Operation wish,
            long after,
            PaymentPlan plan,
            Doubt doubt,
            boolean looksAtRecent,
            Function<Operation, Optional<Opening>> sealedHere) {
        Operation.Transfer terms = termsOf(wish).orElseThrow();
        Predicate<Operation> isTwin = earlier -> earlier instanceof SealedTransfer
                ? sealedHere
                        .apply(earlier)
                        .map(opening -> PaymentName.same(opening.text(), terms.reference()))
                        .orElse(true)
                : termsOf(earlier).isPresent() && !(leavesAMark(earlier) && leavesAMark(wish));
        // An officer may come to a payment months after the others.
        boolean isTreasury = present.value()
                .filter(own ->
                        own.accessAt(present.block().timeMillis()).board().areOfficers())
                .isPresent();
        long recentMillis = !looksAtRecent
                ? Long.MAX_VALUE
                : isTreasury ? 0 : Math.max(0, present.block().timeMillis() - RECENT.toMillis());
        Iterator<StatementLine> lines = linesSince(Math.min(recentMillis, doubt.sinceMillis()))
                .takeWhile(line -> line.position() > after)
                .iterator();
        for (long count = 0;
                (count < RECENT_LINES || doubt.sinceMillis() < Long.MAX_VALUE) && lines.hasNext();
                count++) {
            StatementLine line = lines.next();
            boolean isRecent = count < RECENT_LINES && line.timeMillis() >= recentMillis;
            if (!isRecent && line.timeMillis() < doubt.sinceMillis()) {
                break;
            }
            // What is sealed pays no debt.
            boolean isEqual = (isRecent || hasName(line, terms)) && mayPay(line, terms);
            if ((isEqual || (doubt.hasParts() && hasName(line, terms)))
                    && client.entryAt(line.position()).join().transaction() instanceof Action action) {
                if (isEqual
                        && isTwin.test(action.operation())
                        && plan.mayRepeat(action.operation(), line.timeMillis())) {
                    return Optional.of(line);
                }
                doubt = doubt.before(action.operation(), plan);
            }
        }
        return Optional.empty();
    }

    /** Of a payment that has a reference, but for a collection and a sealed one. */
    public static Optional<Operation.Transfer> termsOf(Operation operation) {
        return PaymentId.transferOf(operation)
                .filter(found -> !found.reference().isEmpty());
    }

    private static boolean hasName(StatementLine line, Operation.Transfer terms) {
        return line.flow() == StatementLine.Flow.PAID
                && line.counterparty() == terms.recipient()
                && PaymentId.markOf(line.reference()) == PaymentId.markOf(terms.reference());
    }

    /** The ledger itself then refuses a repeat. */
    private static boolean leavesAMark(Operation operation) {
        return switch (operation) {
            case Operation.PayRequest request ->
                ClaimCode.in(request.madeSecond()).isEmpty();
            case Operation.PayFrom asked -> leavesAMark(asked.invoice());
            case Operation.PayDebt asked -> asked.debt() instanceof Debt.Request;
            default -> false;
        };
    }

    private Stream<StatementLine> linesSince(long fromMillis) {
        return Statement.asOf(client, payer, fromMillis, present)
                .unopenedEntries()
                .map(Statement.Entry::line);
    }

    private boolean mayPay(StatementLine line, Operation.Transfer terms) {
        return mayPay(line, terms, new SealedReferences(client, payer));
    }

    /** A reference that does not open may be any. */
    public static boolean mayPay(StatementLine line, Operation.Transfer terms, SealedReferences ofPayer) {
        return line.flow() == StatementLine.Flow.PAID
                && line.counterparty() == terms.recipient()
                && line.amount() == terms.amount()
                && (hasName(line, terms) || ofPayer.mayBeCalled(line, terms.reference()));
    }
}
