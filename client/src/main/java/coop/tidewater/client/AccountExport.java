package coop.tidewater.client;

import coop.tidewater.protocol.access.Office;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.CreditLine;
import coop.tidewater.protocol.state.RunRecord;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Sort;
import coop.tidewater.protocol.tree.Sorts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * All that the ledger holds of one account, each part proved. Its payments are in its {@link Statement}. It blocks.
 *
 * @param claims those that it has, that it owes, that it is offered, and that have ended
 * @param creditLines those that it has set as a steward
 */
public record AccountExport(
        long number,
        Reading<Account> record,
        List<Due> claims,
        Map<Long, List<Tenancy>> tenants,
        Map<Long, Office> wards,
        Map<Long, PublicKey> readers,
        Map<Long, CreditLine> creditLines,
        List<RunRecord> runs) {
    private static final int READS_AT_ONCE = 16;

    /** @param post what it posted, if anything */
    public record Signed(Transaction action, Receipt receipt, Optional<WholePost> post) {}

    public static AccountExport of(LedgerClient client, long number) {
        Dues dues = Dues.of(client, number);
        return new AccountExport(
                number,
                client.read(new Query.OfAccount(number)).join(),
                Stream.of(dues.receivables().all(), dues.offered(), dues.owedBy(), dues.settled(), dues.paidBy())
                        .flatMap(List::stream)
                        .toList(),
                whole(client, Sorts.TENANTS, number),
                whole(client, Sorts.WARDS, number),
                whole(client, Sorts.READERS, number),
                whole(client, Sorts.CREDIT_LINES, number),
                Lists.of(client, Sorts.RUNS, number, new RunRecord.Key(0, 0))
                        .map(Map.Entry::getValue)
                        .toList());
    }

    /** What it has signed beside its own payments, the newest first. They are fetched as the stream is read. */
    public Stream<Signed> otherActions(LedgerClient client) {
        return Statement.asOf(client, number, 0, record)
                .unopenedEntries()
                .map(Statement.Entry::line)
                .filter(line -> line.number() != StatementLine.NOT_SIGNED)
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE,
                        line -> Optional.of(signedAt(line.position(), client))
                                .filter(signed ->
                                        line.flow() == StatementLine.Flow.NONE || !onlyPays(signed.action()))))
                .flatMap(Optional::stream);
    }

    private static boolean onlyPays(Transaction signed) {
        return signed instanceof Action action
                && switch (action.operation()) {
                    case Operation.Transfer _,
                            SealedTransfer _,
                            Operation.PayDebt _,
                            Operation.PayRequest _,
                            Operation.Collect _ -> true;
                    default -> false;
                };
    }

    private static Signed signedAt(long position, LedgerClient client) {
        Response.Entry entry = client.entryAt(position).join();
        Outcome outcome = entry.receipt().outcome();
        boolean hasPosted = entry.transaction() instanceof Action action
                && action.operation() instanceof Operation.Publish
                && outcome.succeeded();
        return new Signed(
                entry.transaction(),
                entry.receipt(),
                hasPosted
                        ? client.read(new Query.OfPost(outcome.created().orElseThrow()))
                                .join()
                                .value()
                        : Optional.empty());
    }

    private static <V> Map<Long, V> whole(LedgerClient client, Sort<Long, V> sort, long owner) {
        var all = new TreeMap<Long, V>();
        Lists.of(client, sort, owner).forEach(entry -> all.put(entry.getKey(), entry.getValue()));
        return all;
    }
}
