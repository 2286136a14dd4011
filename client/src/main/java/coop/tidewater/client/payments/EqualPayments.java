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
import coop.tidewater.protocol.claim.ClaimReference;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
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
     * A recent one after that position, of which the ledger would not know the wish for a repeat.
     *
     * @param sealedHere opens what the asker has sealed, even if that has been erased
     */
    public Optional<StatementLine> recentTwinOf(
            Operation wish, long after, PaymentPlan plan, Function<Operation, Optional<Opening>> sealedHere) {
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
        return linesSince(isTreasury ? 0 : Math.max(0, present.block().timeMillis() - RECENT.toMillis()))
                .limit(RECENT_LINES)
                .takeWhile(line -> line.position() > after)
                .filter(line -> mayPay(line, terms)
                        && client.entryAt(line.position()).join().transaction() instanceof Action action
                        && isTwin.test(action.operation())
                        && plan.mayRepeat(action.operation(), line.timeMillis()))
                .findFirst();
    }

    /** Of a payment that has a reference, but for a collection and a sealed one. */
    public static Optional<Operation.Transfer> termsOf(Operation operation) {
        Optional<Operation.Transfer> terms = switch (operation) {
            case Operation.Transfer transfer -> Optional.of(transfer);
            case Operation.PayRequest request -> Optional.of(request.transfer());
            case Operation.PayFrom asked -> Optional.of(asked.invoice().transfer());
            case Operation.PayDebt asked -> Optional.of(transferOf(asked));
            default -> Optional.empty();
        };
        return terms.filter(found -> !found.reference().isEmpty());
    }

    /** The transfer that asks for the same by its name. */
    public static Operation.Transfer transferOf(Operation.PayDebt asked) {
        return new Operation.Transfer(
                asked.debt().creditor(),
                asked.amount(),
                ClaimReference.of(asked.debt().name()));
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
        return Statement.of(client, payer, new Statement.Period(fromMillis, Long.MAX_VALUE), present)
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
                && (PaymentName.same(ClaimReference.of(line.reference()), terms.reference())
                        || ofPayer.mayBeCalled(line, terms.reference()));
    }
}
