package coop.tidewater.client;

import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.statement.StatementLine;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Locale;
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
        return statement
                .entries()
                .gather(Gatherers.mapConcurrent(READS_AT_ONCE, entry -> new Line(entry, debtOf(entry.line(), client))));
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
