package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.client.WeightedShares;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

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

    private static final Column WEIGHT = Column.ofMeasures(
            List.of(
                    "weight",
                    "weights",
                    "hours",
                    "hoursworked",
                    "share",
                    "shares",
                    "area",
                    "floorarea",
                    "patronage",
                    "percent",
                    "percentage"),
            List.of("h", "hrs", "m2", "sqm", "ft2", "sqft", "kg", "credits", "eur", "gbp", "usd", "chf"));
    private static final Unit WEIGHTS = Unit.named("weight", 6);

    public record Row(long line, Operation operation) {}

    /** Also by a kind of file that is not read, since the reader says how to save it. */
    public static boolean isNamedBy(String argument) {
        return argument.matches("(?is).*\\.(csv|tsv|txt|xls[xm]?|ods)");
    }

    public static Sheet ofPayments(Path file, Dialect dialect) throws IOException {
        return read(file, dialect, kindOfPayments(dialect, PAID_BY, HELD), row -> {
            requirePlain(row);
            return paymentIn(row);
        });
    }

    /** Payments that add up to the total. A row whose share is nothing is left out. */
    public static Sheet ofShares(Path file, Dialect dialect, long total) throws IOException {
        record Weighted(long line, long account, long weight, String reference) {}
        var all = new ArrayList<Weighted>();
        var firstLines = new LinkedHashMap<String, Long>();
        SheetKind kind = SheetKind.of(ACCOUNT, WEIGHT, REFERENCE, PAID_BY, HELD)
                .knownBy(ACCOUNT, SheetRow.ACCOUNT)
                .summing(WEIGHT);
        new SheetReader(file, kind, new Dialect(WEIGHTS, dialect.encoding(), dialect.mark()), "nothing was sent")
                .forEachRow(row -> {
                    requirePlain(row);
                    requireRoom(all);
                    long weight = row.amountOrZero(WEIGHT);
                    require(weight >= 0, "a weight is not negative");
                    if (weight > 0) {
                        requireOneScale(row, firstLines);
                    }
                    all.add(new Weighted(row.line(), row.account(ACCOUNT), weight, referenceIn(row)));
                });
        List<Long> shares =
                WeightedShares.of(total, all.stream().map(Weighted::weight).toList());
        var rows = new ArrayList<Row>();
        for (int place = 0; place < all.size(); place++) {
            Weighted row = all.get(place);
            if (shares.get(place) > 0) {
                rows.add(new Row(row.line, new Operation.Transfer(row.account, shares.get(place), row.reference)));
            }
        }
        return new Sheet(file, dialect.unit(), rows);
    }

    /** @param firstLines by label, of the weights so far */
    private static void requireOneScale(SheetRow row, Map<String, Long> firstLines) {
        String label = row.labelOf(WEIGHT);
        firstLines.forEach((earlier, line) -> require(
                Measure.areAlike(label, earlier),
                "its weight is not in the same unit as that of line " + line + ": write them all alike"));
        firstLines.putIfAbsent(label, row.line());
    }

    private static void requirePlain(SheetRow row) {
        require(
                !SheetRow.ACCOUNT.matcher(row.value(PAID_BY)).matches()
                        && !row.value(HELD).matches("(?i)yes|y|true|1"),
                "it names its payer or is held, so it is for 'commons schedule add'");
    }

    private static void requireRoom(List<?> rows) {
        require(rows.size() < RunId.MAX_ROWS, "a run has at most " + RunId.MAX_ROWS + " rows");
    }

    private static String referenceIn(SheetRow row) {
        return Payment.checkedReference(Normalizer.normalize(row.text(REFERENCE), Normalizer.Form.NFC));
    }

    static SheetKind kindOfPayments(Dialect dialect, Column... more) {
        return SheetKind.of(Stream.concat(Stream.of(ACCOUNT, CREDITS.in(dialect.unit()), REFERENCE), Stream.of(more))
                        .toArray(Column[]::new))
                .knownBy(ACCOUNT, SheetRow.ACCOUNT)
                .summing(CREDITS);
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
