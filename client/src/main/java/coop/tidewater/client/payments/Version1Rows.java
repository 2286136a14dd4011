package coop.tidewater.client.payments;

import coop.tidewater.client.Dues;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sorts;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Finds the rows of a run that may repeat a request of version 1. That version paid requests by plain transfers, so only the payer's
 * statement shows them. It blocks, and fails if no node gives that statement.
 */
public record Version1Rows(LedgerClient client, long payer) {
    private record Terms(long recipient, long amount, String foldedName) {
        static Terms of(Operation.Transfer row) {
            return new Terms(row.recipient(), row.amount(), PaymentName.fold(row.reference()));
        }

        static Terms of(StatementLine line) {
            return new Terms(line.counterparty(), line.amount(), PaymentName.fold(line.reference()));
        }
    }

    /** For each such row, the newest of those transfers. A run whose name ends in {@link PaymentName#CHECKED} has none. */
    public SortedMap<Integer, StatementLine> in(PaymentRun run, Reading<Account> present) {
        var found = new TreeMap<Integer, StatementLine>();
        OptionalLong untilMillis = endMillis();
        if (untilMillis.isEmpty() || PaymentName.isChecked(run.id().name())) {
            return found;
        }
        Map<Terms, Operation.Transfer> sought = run.rows().stream()
                .filter(row -> !PaymentName.fold(row.reference()).isEmpty())
                .collect(Collectors.toMap(Terms::of, row -> row, (first, _) -> first, HashMap::new));
        if (sought.isEmpty()) {
            return found;
        }
        var paid = new HashMap<Terms, StatementLine>();
        Statement.unopenedBefore(client, payer, present, untilMillis.getAsLong())
                .filter(line -> line.flow() == StatementLine.Flow.PAID && sought.containsKey(Terms.of(line)))
                .filter(this::isATransfer)
                .forEach(line -> {
                    if (!isLeftToTheLedger(Objects.requireNonNull(sought.remove(Terms.of(line))))) {
                        paid.put(Terms.of(line), line);
                    }
                });
        for (int place = 0; place < run.rows().size() && !paid.isEmpty(); place++) {
            StatementLine line = paid.get(Terms.of(run.rows().get(place)));
            if (line != null) {
                found.put(place, line);
            }
        }
        return found;
    }

    /** Empty unless the network has left version 1. */
    private OptionalLong endMillis() {
        return client.verifier().lineage().stream()
                .filter(known -> known.genesis().roster().version() == Version.FIRST)
                .flatMap(known -> known.changes().stream())
                .filter(change -> change.next().version() > Version.FIRST)
                .mapToLong(change -> change.lastBlock().header().timeMillis()
                        + TimeUnit.SECONDS.toMillis(Version1Forms.SLACK_SECONDS))
                .findFirst();
    }

    /** The lines of rows and collections bear names too. */
    private boolean isATransfer(StatementLine line) {
        return client.entryAt(line.position()).join().transaction() instanceof Action action
                && action.operation() instanceof Operation.Transfer;
    }

    /** It has a later record of those terms, or the row goes to a debt. */
    private boolean isLeftToTheLedger(Operation.Transfer row) {
        long mark = new Debt.Request(row.recipient(), row.reference(), row.amount(), 0).mark();
        return client.readNewest(new Query.OfEntry<>(Sorts.REQUESTS, payer, mark))
                        .join()
                        .value()
                        .isPresent()
                || Dues.ofAnyAge(client, payer)
                        .with(row.recipient())
                        .payables()
                        .all()
                        .anyMatch(due -> due.isCalled(row.reference()));
    }
}
