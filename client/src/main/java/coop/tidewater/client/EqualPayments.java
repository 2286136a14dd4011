package coop.tidewater.client;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.util.Optional;

/** Looks on a payer's proved statement for what any of their devices has paid. It blocks, and fails if no node gives that statement. */
public record EqualPayments(LedgerClient client, long payer, Reading<Account> present) {
    public Optional<StatementLine> newestSince(long fromMillis, Operation.Transfer terms) {
        return Statement.of(client, payer, new Statement.Period(fromMillis, Long.MAX_VALUE), present)
                .unopenedEntries()
                .map(Statement.Entry::line)
                .filter(line -> line.flow() == StatementLine.Flow.PAID
                        && line.counterparty() == terms.recipient()
                        && line.amount() == terms.amount()
                        && new SealedReferences(client, payer).mayBeCalled(line, terms.reference()))
                .findFirst();
    }
}
