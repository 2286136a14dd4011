package coop.tidewater.client;

import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The rows of a run that may pay somebody twice. The ledger pays them all, since wages recur, so whoever approves a run must be told.
 *
 * @param twice by row, the first row with the same payee, amount and reference
 * @param paidBefore by row, the newest payment of as much to that payee, with the row's reference if it has one
 */
public record RunRepeats(SortedMap<Integer, Integer> twice, SortedMap<Integer, StatementLine> paidBefore) {
    /** Less than the shortest month, by a long weekend. */
    private static final Duration RECENT = Duration.ofDays(25);

    /** A larger run that is repeated shows by its last rows. */
    private static final int RECENT_LINES = 10_000;

    private record Terms(long recipient, long amount, String name) {}

    /** For a run that has not begun. It blocks, and fails if no node gives the payer's statement. */
    public static RunRepeats of(LedgerClient client, long payer, PaymentRun run) {
        Reading<Account> present = client.readNewest(new Query.OfAccount(payer)).join();
        long nowMillis = present.block().timeMillis();
        Stream<StatementLine> lines = Statement.asOf(client, payer, Math.max(0, nowMillis - RECENT.toMillis()), present)
                .unopenedEntries()
                .limit(RECENT_LINES)
                .map(Statement.Entry::line);
        return of(run.rows(), lines, nowMillis);
    }

    /** @param lines of the payer's statement, the newest first */
    public static RunRepeats of(List<Operation.Transfer> rows, Stream<StatementLine> lines, long nowMillis) {
        var paid = new HashMap<Terms, StatementLine>();
        lines.filter(line ->
                        line.flow() == StatementLine.Flow.PAID && line.timeMillis() >= nowMillis - RECENT.toMillis())
                .forEach(line -> {
                    paid.putIfAbsent(new Terms(line.counterparty(), line.amount(), ""), line);
                    paid.putIfAbsent(
                            new Terms(line.counterparty(), line.amount(), PaymentName.fold(line.reference())), line);
                });
        var firstRows = new HashMap<Terms, Integer>();
        var found = new RunRepeats(new TreeMap<>(), new TreeMap<>());
        for (int place = 0; place < rows.size(); place++) {
            Operation.Transfer row = rows.get(place);
            var terms = new Terms(row.recipient(), row.amount(), PaymentName.fold(row.reference()));
            Integer first = firstRows.putIfAbsent(terms, place);
            if (first != null) {
                found.twice.put(place, first);
            }
            StatementLine line = paid.get(terms);
            if (line != null) {
                found.paidBefore.put(place, line);
            }
        }
        return found;
    }

    public boolean isEmpty() {
        return twice.isEmpty() && paidBefore.isEmpty();
    }
}
