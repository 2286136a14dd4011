package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.sheet.workbook.NumberFormat;
import coop.tidewater.cli.sheet.workbook.StoredCell;
import coop.tidewater.protocol.DecimalMark;
import coop.tidewater.protocol.Unit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.poi.ss.util.CellAddress;
import org.jspecify.annotations.Nullable;

/**
 * A workbook's cell as a text or an amount.
 *
 * @param text what it shows, unless it {@code mayShowOtherwise}
 * @param number what it holds, if that is a number and no date
 */
record XlsxCell(
        String text,
        boolean mayShowOtherwise,
        @Nullable BigDecimal number,
        @Nullable StoredCell stored,
        int row,
        int column) {
    /** A spreadsheet keeps 15 digits, so it may have rounded a longer number. */
    private static final int MAX_EXACT_DIGITS = 15;

    /** A workbook holds 0.1 + 0.2 as 0.30000000000000004. Beyond so many decimals there is only such noise. */
    private static final int MAX_MEANT_DECIMALS = 8;

    /** The noise of a long sum reaches further, though never a hundredth of the unit's smallest part. */
    private static final int MEANT_DIGITS_OF_A_RESULT = 12;

    /** A plus, and the point that #.## leaves after a whole number. */
    private static final Pattern WITHOUT_MEANING = Pattern.compile("^\\+|(?<=\\d)\\.(?!\\d)");

    private static final XlsxCell EMPTY = new XlsxCell("", false, null, null, 0, 0);

    static XlsxCell of(@Nullable StoredCell cell, int row, int column) {
        if (cell == null) {
            return EMPTY;
        }
        XlsxCell own = inFormat(cell.format(), cell, row, column);
        for (NumberFormat format : cell.conditionalFormats()) {
            XlsxCell other = inFormat(format, cell, row, column);
            if (other.mayShowOtherwise || !other.text.equals(own.text)) {
                return new XlsxCell(own.text, true, own.number, cell, row, column);
            }
        }
        return own;
    }

    private static XlsxCell inFormat(NumberFormat format, StoredCell cell, int row, int column) {
        if (!(cell.value() instanceof Double stored)) {
            String text = cell.value() == null ? "=" : cell.value().toString();
            boolean isChanged = format.shown(text)
                    .filter(shown ->
                            !text.isEmpty() && !SheetLine.trimmed(shown).equals(SheetLine.trimmed(text)))
                    .isPresent();
            return new XlsxCell(text, isChanged, null, cell, row, column);
        }
        Optional<LocalDate> date = format.dateOf(stored);
        if (date.isPresent()) {
            return new XlsxCell(date.get().toString(), !format.isUniversal(), null, cell, row, column);
        }
        BigDecimal number = BigDecimal.valueOf(stored).stripTrailingZeros();
        if (wholeDigitsOf(number) > MAX_EXACT_DIGITS) {
            return new XlsxCell(String.format(Locale.ROOT, "%e", number), false, null, cell, row, column);
        }
        String digits = number.toPlainString();
        Optional<String> serial = format.isUniversal() && number.signum() >= 0 && number.scale() <= 0
                ? format.shown(stored).filter(shown -> shown.contains(digits))
                : Optional.empty();
        return new XlsxCell(serial.orElse(digits), serial.isEmpty() && !format.isGeneral(), number, cell, row, column);
    }

    boolean isNumber() {
        return number != null;
    }

    boolean isFormula() {
        return stored != null && stored.formula() != null;
    }

    Optional<String> shownNumber() {
        return number == null || stored == null || stored.format().isGeneral()
                ? Optional.empty()
                : stored.format().shown(number.doubleValue()).map(SheetLine::trimmed);
    }

    /** It then holds 25 for 25%, and the minutes of 7:30. A format that only adds such signs is refused for what it shows. */
    XlsxCell onTheScaleShown() {
        int factor =
                switch (shownNumber().map(shown -> Measure.of(shown).label()).orElse("")) {
                    case Measure.PERCENT -> 100;
                    case Measure.DURATION -> 24 * 60;
                    default -> 1;
                };
        return number == null
                ? this
                : new XlsxCell(
                        text, mayShowOtherwise, number.multiply(BigDecimal.valueOf(factor)), stored, row, column);
    }

    /** Empty unless it holds a number. */
    Optional<Long> amount(Unit unit) {
        if (number == null) {
            return Optional.empty();
        }
        int wholeDigits = wholeDigitsOf(number);
        require(
                wholeDigits + unit.decimals() <= MAX_EXACT_DIGITS,
                "a spreadsheet cannot hold '" + number.toPlainString()
                        + "' exactly: format the column as text, and enter it again");
        int decimals = isFormula()
                ? Math.clamp(MEANT_DIGITS_OF_A_RESULT - wholeDigits, unit.decimals() + 2, MAX_MEANT_DECIMALS)
                : MAX_MEANT_DECIMALS;
        BigDecimal meant = number.setScale(Math.min(decimals, MAX_EXACT_DIGITS - wholeDigits), RoundingMode.HALF_UP);
        return Optional.of(unit.parse(meant.stripTrailingZeros().toPlainString(), Optional.of(DecimalMark.POINT)));
    }

    /** A format can round, scale or hide a number, or add a sign or a currency, and its author has seen only the outcome. */
    void requireShownAs(long amount, Unit unit, UnaryOperator<String> withoutLabel) {
        if (stored == null || stored.value() == null || (number == null && !mayShowOtherwise)) {
            return;
        }
        requireShownAs(amount, unit, withoutLabel, stored.value(), stored.format(), "its format shows");
        for (NumberFormat format : stored.conditionalFormats()) {
            requireShownAs(amount, unit, withoutLabel, stored.value(), format, "a conditional format may show");
        }
    }

    private void requireShownAs(
            long amount,
            Unit unit,
            UnaryOperator<String> withoutLabel,
            Object value,
            NumberFormat format,
            String culprit) {
        if (format.isGeneral()) {
            return;
        }
        Optional<String> shown = format.shown(value).map(SheetLine::trimmed);
        boolean isRed = amount < 0 && format.showsDebtsInRed();
        if (shown.map(withoutLabel)
                .filter(seen -> says(seen, amount, unit) || (isRed && says(seen, -amount, unit)))
                .isEmpty()) {
            throw new IllegalArgumentException(new CellAddress(row, column) + " holds " + unit.format(amount)
                    + ", but " + culprit + " "
                    + shown.map(seen -> "'" + seen + "'").orElse("something else")
                    + ": correct it, or format it as a plain number");
        }
    }

    private static boolean says(String shown, long amount, Unit unit) {
        if (amount == 0 && shown.chars().noneMatch(digit -> digit >= '1' && digit <= '9')) {
            return true;
        }
        String written = WITHOUT_MEANING.matcher(shown).replaceAll("");
        try {
            return unit.parse(written, Optional.of(DecimalMark.POINT)) == amount;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static int wholeDigitsOf(BigDecimal number) {
        return number.precision() - number.scale();
    }
}
