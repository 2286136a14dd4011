package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.client.AccountName;
import coop.tidewater.node.config.TextFile;
import coop.tidewater.protocol.AmbiguousAmountException;
import coop.tidewater.protocol.DecimalMark;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.NewKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A row's cells as values. Each is read exactly or refused: nothing is rounded, and nothing is guessed. */
public final class SheetRow {
    /** Also what a spreadsheet has made a date of. */
    public static final Pattern ACCOUNT = Pattern.compile("[#'=\"]*\\d+\\p{Pd}\\d\\d\"?|\\d{4}[-/]\\d\\d[-/]01");

    public static final Pattern CODE = Pattern.compile("[\\p{XDigit}\\s]{64,}");
    public static final Pattern YES_OR_NO = Pattern.compile("(?i)(yes|y|true|1)|no|n|false|0");

    private static final Pattern NOTHING = Pattern.compile("([\\p{Sc}\\p{Zs}]{0,9}\\p{Pd}[\\p{Sc}\\p{Zs}]{0,9})?");
    private static final Pattern ROUNDED_OR_FAILED = Pattern.compile(
            "\\d([.,]\\d+)?[eE]\\+\\d+|#(N/A|NAME\\?|(REF|VALUE|NUM|NULL|SPILL|CALC|ERROR|FIELD|BLOCKED|CONNECT|BUSY|UNKNOWN|DIV/0)!)");
    private static final long MAX_AMOUNT = 999_999_999_999_999_999L;

    /** The ways in which people keep a spreadsheet from changing a cell. */
    private static final Pattern AS_TEXT = Pattern.compile("^'|^=\"|\"$");

    private static final Pattern FIRST_OF_A_MONTH = Pattern.compile("(\\d{4})[-/](\\d\\d)[-/]01");
    private static final Pattern DATE =
            Pattern.compile("\\d+([-/.])\\d+\\1\\d+.*|\\p{L}{3,4}\\.?[- ]\\d+|\\d+[-. ]+\\p{L}{3,4}\\.?");

    /** Spreadsheets put two-digit years among these, so January 1995 may have been 1-95 as well as 1995-01. */
    private static final int FIRST_SHORT_YEAR = 1930;

    private static final int LAST_SHORT_YEAR = 2049;

    private final SheetLine header;
    private final SheetLine line;
    private final Map<String, Integer> places;
    private final Grid grid;
    private final Unit unit;
    private final Supplier<Optional<DecimalMark>> mark;

    /** @param mark is asked only for an amount that needs it */
    SheetRow(
            SheetLine header,
            SheetLine line,
            Map<String, Integer> places,
            Grid grid,
            Unit unit,
            Supplier<Optional<DecimalMark>> mark) {
        this.grid = grid;
        this.unit = unit;
        this.mark = mark;
        this.line = line;
        this.header = header;
        this.places = places;
    }

    public long line() {
        return line.number();
    }

    /** Those of all the sheet's columns, read or not. */
    List<String> headings() {
        return header.cells().stream().map(SheetRow::intact).toList();
    }

    /** One for each of the headings. */
    List<String> cells() {
        return IntStream.range(0, header.cells().size())
                .mapToObj(place -> intact(line.cell(place)))
                .toList();
    }

    private static String intact(String text) {
        if (!TextFile.isIntact(text)) {
            throw new IllegalArgumentException(
                    "it is not UTF-8, so '" + text
                            + "' cannot be read: save the file as .xlsx or as CSV UTF-8, or name its encoding, as in --encoding windows-1252");
        }
        return text;
    }

    /** Those of the columns that are not read. */
    List<String> otherCells() {
        return IntStream.range(0, header.cells().size())
                .filter(place -> !places.containsValue(place))
                .mapToObj(line::cell)
                .toList();
    }

    /** As its author saw it. Empty if the sheet has no such column. */
    public String text(Column column) {
        if (line.storedAt(placeOf(column)).filter(XlsxCell::mayShowOtherwise).isPresent()) {
            throw new IllegalArgumentException(
                    "the " + column.name()
                            + " has a format that may show it otherwise: format the column as text and enter it again, or save the sheet as CSV");
        }
        return value(column);
    }

    private int placeOf(Column column) {
        return places.getOrDefault(column.name(), -1);
    }

    /** For a cell whose value counts, whatever format shows it. */
    String value(Column column) {
        int place = placeOf(column);
        if (grid instanceof XlsxGrid worksheet && worksheet.joinsTheRowAbove(line, place)) {
            throw new IllegalArgumentException(
                    "the " + column.name() + " is merged with the cell above it: give each row its own");
        }
        String text = intact(line.cell(place));
        if (!column.maySpanLines() && spansLines(text)) {
            throw new IllegalArgumentException("the " + column.name() + " must be on one line");
        }
        if (!column.maySpanLines() && ROUNDED_OR_FAILED.matcher(text).matches()) {
            throw new IllegalArgumentException("a spreadsheet has put '" + text + "' in the place of the "
                    + column.name() + ": format the column as text, and enter it again");
        }
        return text;
    }

    public long wholeNumber(Column column) {
        return number(column, Unit.named(column.name(), 0));
    }

    /** In the unit's smallest parts. It may be negative. */
    public long amount(Column column) {
        return number(column, unit);
    }

    /** For a column in which nothing is written as an empty cell or, as accountants do, as a dash. */
    public long amountOrZero(Column column) {
        return NOTHING.matcher(value(column)).matches() ? 0 : amount(column);
    }

    String headingOf(Column column) {
        return header.cell(placeOf(column));
    }

    /** What that column's {@link Measure} is in. */
    String labelOf(Column column) {
        return Measure.of(line.storedAt(placeOf(column))
                        .flatMap(XlsxCell::shownNumber)
                        .orElseGet(() -> value(column)))
                .label();
    }

    private long number(Column column, Unit counted) {
        String text = value(column);
        Optional<XlsxCell> stored = line.storedAt(placeOf(column));
        UnaryOperator<String> bare =
                column.isMeasure() ? seen -> Measure.of(seen).number() : seen -> seen;
        long number = stored.map(cell -> column.isMeasure() ? cell.onTheScaleShown() : cell)
                .flatMap(cell -> cell.amount(counted))
                .orElseGet(() -> written(bare.apply(text), counted));
        require(Math.abs(number) <= MAX_AMOUNT, "'" + text + "' is too large");
        stored.ifPresent(cell -> cell.requireShownAs(number, counted, bare));
        return number;
    }

    private long written(String text, Unit counted) {
        try {
            return counted.parse(text, Optional.empty());
        } catch (AmbiguousAmountException e) {
            require(mark.get().isPresent(), e.getMessage() + ", or add --decimal-mark with point or comma");
            return counted.parse(text, mark.get());
        }
    }

    public long account(Column column) {
        String text = AS_TEXT.matcher(value(column)).replaceAll("");
        if (!DATE.matcher(text).matches()) {
            return AccountName.parse(text);
        }
        Matcher month = FIRST_OF_A_MONTH.matcher(text);
        if (month.matches()) {
            int year = Integer.parseInt(month.group(1));
            if ((year < FIRST_SHORT_YEAR || year > LAST_SHORT_YEAR)
                    && AccountName.of(year).equals(year + "-" + month.group(2))) {
                return year;
            }
        }
        throw new IllegalArgumentException("a spreadsheet has made the date '" + text
                + "' of an account: enter it again after a #, as in #1582-08");
    }

    /** A key whose holder has asked for a new account. */
    public NewKey code(Column column) {
        NewKey key = NewKey.fromCode(text(column));
        require(
                key.isForEnrolment(),
                "the code does not prove that somebody holds its key, or is not for a new account");
        return key;
    }

    /** An empty cell says no. */
    public boolean isYes(Column column) {
        String text = value(column);
        Matcher answer = YES_OR_NO.matcher(text);
        require(
                text.isEmpty() || answer.matches(),
                "'" + text + "' is neither yes nor no, in the column '" + headingOf(column) + "'");
        return !text.isEmpty() && answer.group(1) != null;
    }

    static boolean spansLines(String cell) {
        return cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0;
    }
}
