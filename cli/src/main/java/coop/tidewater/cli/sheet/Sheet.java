package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.RunId;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** A CSV file or a workbook in which each row asks for one operation. */
public record Sheet(Path file, Unit unit, List<Row> rows) {
    private static final Column ACCOUNT = Column.required("account", "accountnumber", "accountno");
    private static final Column CREDITS = Column.required("credits", "amount");
    private static final Column REFERENCE = Column.optional(
            List.of(
                    "reference",
                    "ref",
                    "references",
                    "referenceno",
                    "referencenumber",
                    "refno",
                    "paymentreference",
                    "paymentref"),
            List.of("memo", "purpose", "invoice", "invoiceno", "invoicenumber", "invoiceref", "invoicereference"));
    static final Column PAID_BY = Column.optional(List.of("paid by", "paidby"), List.of());
    static final Column HELD = Column.optional(List.of("held"), List.of());
    private static final Column CODE = Column.ofLines("code");

    public record Row(long line, Operation operation) {}

    /** Also by a kind of file that is not read, since the reader says how to save it. */
    public static boolean isNamedBy(String argument) {
        return argument.matches("(?is).*\\.(csv|tsv|txt|xls[xm]?|ods)");
    }

    public static Sheet ofPayments(Path file, Dialect dialect) throws IOException {
        return read(file, dialect, kindOfPayments(dialect), row -> {
            requirePlain(row);
            return paymentIn(row);
        });
    }

    /** Payments that add up to the total. A row whose share is nothing is left out. */
    public static Sheet ofShares(Path file, Dialect dialect, long total) throws IOException {
        List<Row> rows = shares(file, dialect, total, row -> {
            requirePlain(row);
            long line = row.line();
            return payment -> new Row(line, payment);
        });
        return new Sheet(file, dialect.unit(), rows);
    }

    /** @param terms reads the rest of a row, and gives what completes it once its share is known */
    static <T> List<T> shares(
            Path file, Dialect dialect, long total, Function<SheetRow, Function<Operation.Transfer, T>> terms)
            throws IOException {
        var all = new ArrayList<LongFunction<T>>();
        var weights = new Weights();
        var ofWeights = new Dialect(Weights.UNIT, dialect.encoding(), dialect.mark());
        new SheetReader(file, kindOf(Weights.COLUMN), ofWeights, "nothing was sent").forEachRow(row -> {
            Function<Operation.Transfer, T> complete = terms.apply(row);
            requireRoom(all);
            weights.add(row);
            long account = row.account(ACCOUNT);
            String reference = referenceIn(row);
            all.add(share -> complete.apply(new Operation.Transfer(account, share, reference)));
        });
        List<Long> shares = weights.sharesOf(total, file);
        return IntStream.range(0, all.size())
                .filter(place -> shares.get(place) > 0)
                .mapToObj(place -> all.get(place).apply(shares.get(place)))
                .toList();
    }

    private static void requirePlain(SheetRow row) {
        require(
                row.value(PAID_BY).isEmpty() && !row.isYes(HELD),
                "it names its payer or is held, so it is for 'commons schedule add'");
    }

    private static void requireRoom(List<?> rows) {
        require(rows.size() < RunId.MAX_ROWS, "a run has at most " + RunId.MAX_ROWS + " rows");
    }

    private static String referenceIn(SheetRow row) {
        return Payment.checkedReference(Normalizer.normalize(row.text(REFERENCE), Normalizer.Form.NFC));
    }

    static SheetKind kindOfPayments(Dialect dialect) {
        return kindOf(CREDITS.in(dialect.unit()));
    }

    private static SheetKind kindOf(Column amounts) {
        return SheetKind.of(ACCOUNT, amounts, REFERENCE, PAID_BY, HELD)
                .knownBy(ACCOUNT, SheetRow.ACCOUNT)
                .summing(amounts);
    }

    static Operation.Transfer paymentIn(SheetRow row) {
        return new Operation.Transfer(row.account(ACCOUNT), row.amount(CREDITS), referenceIn(row));
    }

    public static Sheet ofEnrolments(Path file) throws IOException {
        var seen = new HashSet<PublicKey>();
        return read(file, Dialect.of(Unit.CREDITS), SheetKind.of(CODE).knownBy(CODE, SheetRow.CODE), row -> {
            NewKey key = row.code(CODE);
            require(seen.add(key.key()), "an earlier row has the same key");
            return new Operation.Enrol(key);
        });
    }

    private static Sheet read(Path file, Dialect dialect, SheetKind kind, Function<SheetRow, Operation> parse)
            throws IOException {
        var sheet = new Sheet(file, dialect.unit(), new ArrayList<>());
        new SheetReader(file, kind, dialect, "nothing was sent").forEachRow(row -> {
            requireRoom(sheet.rows);
            sheet.rows.add(new Row(row.line(), parse.apply(row)));
        });
        if (sheet.rows.isEmpty()) {
            throw new CommandException(file + " has no rows");
        }
        return sheet;
    }

    public PaymentRun asRun(String name) {
        return new PaymentRun(
                name,
                rows.stream().map(row -> (Operation.Transfer) row.operation()).toList());
    }

    public boolean isOfPayments() {
        return rows.getFirst().operation() instanceof Operation.Transfer;
    }

    Hash fingerprint() {
        return Hash.of(new Encoder().list(rows, (row, out) -> row.operation().encode(out)));
    }
}
