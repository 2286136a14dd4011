package coop.tidewater.cli.sheet;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.CellType;
import org.jspecify.annotations.Nullable;

/**
 * A workbook's cell.
 *
 * @param text what it shows, unless there is a doubt
 * @param number what it holds, if that is a number and no date
 */
record XlsxCell(String text, Optional<BigDecimal> number, Optional<Doubt> doubt) {
    /** A spreadsheet keeps 15 digits, so it may have rounded a longer number. */
    static final int MAX_EXACT_DIGITS = 15;

    private static final Pattern ESCAPE = Pattern.compile("_x(\\p{XDigit}{4})_");
    private static final Pattern LITERALS = Pattern.compile("\"[^\"]*\"|\\[(?![hmsHMS]+])[^]]*]|[\\\\_*].");
    private static final Pattern DATE = Pattern.compile("(?i)yy|mmm|m.?d|d.?m");
    private static final Pattern TIME_OR_PERCENT = Pattern.compile("(?i)[hs%]|\\[m");
    private static final Pattern AS_IT_IS = Pattern.compile("(?i)general|@");
    private static final Pattern ISO_DATE = Pattern.compile("(?i)yyyy\\\\?-mm\\\\?-dd(;@)?");

    /** Digits between fixed texts, such as "INV-"0000. No other format shows the same in every country. */
    private static final Pattern SERIAL =
            Pattern.compile("((?:\"[^\"]*\"|\\\\.|[- ])*+)(0+)((?:\"[^\"]*\"|\\\\.|[- ])*+)");

    private static final XlsxCell WITHOUT_A_VALUE = new XlsxCell("=", Optional.empty(), Optional.of(Doubt.NO_VALUE));

    enum Doubt {
        /** Its value is still good for an amount or an account. */
        FORMAT(
                "has a format that may show it otherwise: format the column as text and enter it again, or save the sheet as CSV"),
        NO_AMOUNT("is a time or a percentage: write it as a plain number"),
        NO_VALUE("is a formula without a stored value: open the file in a spreadsheet program, and save it"),
        MERGED("is merged with the cell above it: give each row its own");

        final String complaint;

        Doubt(String complaint) {
            this.complaint = complaint;
        }
    }

    /** @param layout is asked for only when it matters */
    static XlsxCell of(@Nullable Cell cell, XlsxFormats formats, LocalDate dayZero, Supplier<XlsxLayout> layout) {
        if (cell == null || cell.getValue() == null) {
            return cell != null
                            && cell.getType() == CellType.FORMULA
                            && !layout.get().givesText(cell.getAddress().toString())
                    ? WITHOUT_A_VALUE
                    : ofText("");
        }
        if (!(cell.getValue() instanceof BigDecimal stored)) {
            String text = ESCAPE.matcher(cell.getValue().toString())
                    .replaceAll(escape ->
                            Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 16))));
            return new XlsxCell(
                    text,
                    Optional.empty(),
                    Optional.of(Doubt.FORMAT)
                            .filter(_ -> !formats.stylesThatChangeTexts().isEmpty()
                                    && layout.get()
                                            .changesText(cell.getAddress().toString())));
        }
        if (cell.getType() == CellType.FORMULA && stored.signum() == 0 && formats.isUncalculated()) {
            return WITHOUT_A_VALUE;
        }
        BigDecimal number = BigDecimal.valueOf(stored.doubleValue()).stripTrailingZeros();
        String format = formats.of(cell);
        String codes = LITERALS.matcher(format).replaceAll("");
        if (DATE.matcher(codes).find()) {
            return new XlsxCell(
                    dayZero.plusDays(number.intValue()).toString(),
                    Optional.empty(),
                    Optional.of(Doubt.FORMAT)
                            .filter(_ -> !ISO_DATE.matcher(format).matches()));
        }
        if (number.precision() - number.scale() > MAX_EXACT_DIGITS) {
            return ofText(String.format(Locale.ROOT, "%e", number));
        }
        String digits = number.toPlainString();
        Matcher serial = SERIAL.matcher(format);
        if (serial.matches() && number.signum() >= 0 && number.scale() <= 0) {
            String zeros = "0".repeat(Math.max(0, serial.group(2).length() - digits.length()));
            return new XlsxCell(
                    unquoted(serial.group(1)) + zeros + digits + unquoted(serial.group(3)),
                    Optional.of(number),
                    Optional.empty());
        }
        Doubt doubt = TIME_OR_PERCENT.matcher(codes).find() ? Doubt.NO_AMOUNT : Doubt.FORMAT;
        return new XlsxCell(
                digits,
                Optional.of(number),
                Optional.of(doubt).filter(_ -> !AS_IT_IS.matcher(format).matches()));
    }

    private static XlsxCell ofText(String text) {
        return new XlsxCell(text, Optional.empty(), Optional.empty());
    }

    private static String unquoted(String literals) {
        return literals.replaceAll("\"([^\"]*)\"|\\\\(.)", "$1$2");
    }
}
