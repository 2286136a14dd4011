package coop.tidewater.client;

import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The debt that a payment named, and so paid. Its name is the line's reference. Nothing is guessed from a reference, which anybody can write.
 * web/src/books.ts is its twin.
 *
 * @param month of a rent
 */
public record PaidDebt(Kind kind, Optional<YearMonth> month) {
    private static final int READS_AT_ONCE = 64;

    public enum Kind {
        RENT,
        INVOICE,
        REFUND;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record Line(Statement.Entry entry, Optional<PaidDebt> debt) {}

    /** The statement's lines that are left. It fetches and verifies the entry of each that could have paid a debt, as the stream is read. */
    public static Stream<Line> linesOf(Statement statement, LedgerClient client) {
        var rows = new OwnRows(client);
        return statement
                .entries()
                .map(entry -> Map.entry(entry, rows.isAmongThem(entry.line())))
                .gather(Gatherers.mapConcurrent(
                        READS_AT_ONCE,
                        each -> new Line(
                                each.getKey(),
                                each.getValue()
                                        ? Optional.empty()
                                        : debtOf(each.getKey().line(), client))));
    }

    /** Rows name no debt, and one row's entry says where its batch begins. So a payer's run takes two reads for each batch. */
    private static final class OwnRows {
        private final LedgerClient client;
        private long previous = -1;
        private long first = Long.MAX_VALUE;

        OwnRows(LedgerClient client) {
            this.client = client;
        }

        /** For each line, the newest first. It may miss some. */
        boolean isAmongThem(StatementLine line) {
            if (line.number() != StatementLine.NOT_SIGNED || line.flow() != StatementLine.Flow.PAID) {
                return false;
            }
            long position = line.position();
            if (position < first
                    && position + 1 == previous
                    && client.entryAt(position).join().transaction() instanceof Payment row) {
                first = position - row.row() % RunId.BATCH_ROWS;
            }
            previous = position;
            return position >= first;
        }
    }

    private static Optional<PaidDebt> debtOf(StatementLine line, LedgerClient client) {
        return line.change() == 0 || line.reference().isEmpty()
                ? Optional.empty()
                : of(client.entryAt(line.position()).join().transaction(), line);
    }

    /** @param line that transaction's, for one of its parties */
    public static Optional<PaidDebt> of(Transaction transaction, StatementLine line) {
        return line.change() != 0 && transaction instanceof Action action
                ? of(action.operation(), line.timeMillis())
                : Optional.empty();
    }

    private static Optional<PaidDebt> of(Operation payment, long timeMillis) {
        return switch (payment) {
            case Operation.Collect rent -> ofRent(rent.month().orElseGet(() -> Months.at(timeMillis, ZoneOffset.UTC)));
            case Operation.PayDebt asked ->
                switch (asked.debt()) {
                    case Debt.Month rent -> ofRent(rent.month());
                    case Debt.Invoice _ -> ofKind(Kind.INVOICE);
                    case Debt.Refund _ -> ofKind(Kind.REFUND);
                    case Debt.Request _ -> Optional.empty();
                };
            // Without a secret, a code pays whatever has that name.
            case Operation.PayRequest link
            when ClaimCode.in(link.madeSecond())
                    .filter(code -> code.secret() != 0)
                    .isPresent() -> ofKind(Kind.INVOICE);
            default -> Optional.empty();
        };
    }

    private static Optional<PaidDebt> ofRent(long month) {
        return Optional.of(
                new PaidDebt(Kind.RENT, Optional.of(YearMonth.of(1970, 1).plusMonths(month))));
    }

    private static Optional<PaidDebt> ofKind(Kind kind) {
        return Optional.of(new PaidDebt(kind, Optional.empty()));
    }
}
