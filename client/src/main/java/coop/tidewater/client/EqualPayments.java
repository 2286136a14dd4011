package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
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
     * A recent one after that position, of a kind whose repeat the ledger cannot tell from another payment.
     *
     * @param sealedHere opens what the asker has sealed, even if that has been erased
     */
    public Optional<StatementLine> recentTransfer(
            long after, Operation.Transfer terms, Function<Operation, Optional<Opening>> sealedHere) {
        return linesSince(Math.max(0, present.block().timeMillis() - RECENT.toMillis()))
                .limit(RECENT_LINES)
                .takeWhile(line -> line.position() > after)
                .filter(line -> mayPay(line, terms))
                .filter(line -> client.entryAt(line.position()).join().transaction() instanceof Action action
                        && (action.operation() instanceof SealedTransfer
                                || unguardedTermsOf(action.operation()).isPresent())
                        && sealedHere
                                .apply(action.operation())
                                .map(opening -> PaymentName.same(opening.text(), terms.reference()))
                                .orElse(true))
                .findFirst();
    }

    /** Of an ordinary transfer, or of a payment towards a claim. */
    public static Optional<Operation.Transfer> unguardedTermsOf(Operation operation) {
        return switch (operation) {
            case Operation.Transfer transfer -> Optional.of(transfer);
            case Operation.PayRequest part
            when ClaimCode.in(part.madeSecond()).isPresent() -> Optional.of(part.transfer());
            default -> Optional.empty();
        };
    }

    private Stream<StatementLine> linesSince(long fromMillis) {
        return Statement.of(client, payer, new Statement.Period(fromMillis, Long.MAX_VALUE), present)
                .unopenedEntries()
                .map(Statement.Entry::line);
    }

    private boolean mayPay(StatementLine line, Operation.Transfer terms) {
        return line.flow() == StatementLine.Flow.PAID
                && line.counterparty() == terms.recipient()
                && line.amount() == terms.amount()
                && new SealedReferences(client, payer).mayBeCalled(line, terms.reference());
    }
}
