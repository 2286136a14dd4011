package coop.tidewater.client;

import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** Looks on a payer's proved statement for what any of their devices has paid. It blocks, and fails if no node gives that statement. */
public record EqualPayments(LedgerClient client, long payer, Reading<Account> present) {
    /** As on the members' page. */
    private static final Duration RECENT = Duration.ofDays(35);

    private static final int RECENT_LINES = 1_000;

    public Optional<StatementLine> newestSince(long fromMillis, Operation.Transfer terms) {
        return linesSince(fromMillis)
                .filter(line ->
                        pays(line, terms) && new SealedReferences(client, payer).mayBeCalled(line, terms.reference()))
                .findFirst();
    }

    /** A recent one after that position which was an ordinary transfer too. The ledger itself guards the other ways of paying. */
    public Optional<StatementLine> recentTransfer(long after, Operation.Transfer terms) {
        return linesSince(Math.max(0, present.block().timeMillis() - RECENT.toMillis()))
                .limit(RECENT_LINES)
                .takeWhile(line -> line.position() > after)
                .filter(line -> pays(line, terms) && PaymentName.same(textOf(line), terms.reference()))
                .filter(line -> client.entryAt(line.position()).join().transaction() instanceof Action action
                        && (action.operation() instanceof Operation.Transfer
                                || action.operation() instanceof SealedTransfer))
                .findFirst();
    }

    private String textOf(StatementLine line) {
        return new SealedReferences(client, payer).open(line).map(Opening::text).orElse(line.reference());
    }

    private Stream<StatementLine> linesSince(long fromMillis) {
        return Statement.of(client, payer, new Statement.Period(fromMillis, Long.MAX_VALUE), present)
                .unopenedEntries()
                .map(Statement.Entry::line);
    }

    private static boolean pays(StatementLine line, Operation.Transfer terms) {
        return line.flow() == StatementLine.Flow.PAID
                && line.counterparty() == terms.recipient()
                && line.amount() == terms.amount();
    }
}
