package coop.tidewater.cli.sheet.workbook;

import java.time.LocalDate;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.poi.ss.format.CellFormat;
import org.apache.poi.ss.usermodel.BuiltinFormats;
import org.apache.poi.ss.usermodel.DateUtil;
import org.jspecify.annotations.Nullable;

/** What a cell's format makes of its value. web/src/sheet/format.ts is its twin. */
public final class NumberFormat {
    /** A spreadsheet allows no more. */
    private static final int MAX_LENGTH = 255;

    private static final int FIRST_CUSTOM_ID = 164;

    /** Such as [$€-407]: a sign, and the country whose marks it would like. The library knows only some of them. */
    private static final Pattern CURRENCY = Pattern.compile("\\[\\$([^]\"-]*)[^]]*]");

    private static final Pattern AS_IT_IS = Pattern.compile("(?i)(general|@)?");
    private static final Pattern OF_DAYS = Pattern.compile("(?i)[yd]|mmm");
    private static final Pattern ISO_DATE = Pattern.compile("(?i)yyyy\\\\?-mm\\\\?-dd(;@)?");
    private static final Pattern RED_FOR_DEBTS = Pattern.compile("(?i)^[^;]*;\\[red]");
    private static final double SAMPLE = 1_234_567;
    private static final Pattern SAMPLE_WITHOUT_MARKS = Pattern.compile("1234567(?!\\.?\\d)");

    private final String code;
    private final LocalDate dayZero;
    private final boolean isGeneral;
    private final boolean isDate;
    private final Optional<CellFormat> forNumbers;
    private final Optional<CellFormat> forTexts;
    private final boolean isUniversal;

    private NumberFormat(String written, LocalDate dayZero) {
        this.dayZero = dayZero;
        code = CURRENCY.matcher(written).replaceAll("\"$1\"").replace("\"\"", "");
        isGeneral = AS_IT_IS.matcher(code).matches();
        isDate = DateUtil.isADateFormat(-1, written)
                && OF_DAYS.matcher(written.replaceAll("\\[[^]]*]", "")).find();
        // The library takes General beside other words for a word, and looks for a text's section only in the fourth
        // place.
        forNumbers = isGeneral || isDate ? Optional.empty() : parsed(code.replaceAll("(?i)general", "0.########"));
        String last = code.substring(code.lastIndexOf(';') + 1);
        forTexts = isGeneral ? Optional.empty() : parsed(last.contains("@") ? "0;0;0;" + last : code);
        isUniversal = isDate
                ? ISO_DATE.matcher(code).matches()
                : isGeneral
                        || shown(SAMPLE)
                                .filter(SAMPLE_WITHOUT_MARKS.asPredicate())
                                .isPresent();
    }

    /** @param code if the workbook gives one. The built-in formats that the library lacks are East Asian dates */
    static NumberFormat of(int id, @Nullable String code, LocalDate dayZero) {
        if (code == null) {
            String builtIn = id < FIRST_CUSTOM_ID ? BuiltinFormats.getBuiltinFormat(id) : "General";
            return new NumberFormat(builtIn == null || builtIn.startsWith("reserved") ? "d/m/yy" : builtIn, dayZero);
        }
        if (code.length() > MAX_LENGTH) {
            throw new IllegalStateException("a format has over " + MAX_LENGTH + " characters");
        }
        return new NumberFormat(code, dayZero);
    }

    private static Optional<CellFormat> parsed(String code) {
        try {
            return Optional.of(CellFormat.getInstance(Locale.US, code));
        } catch (RuntimeException _) {
            return Optional.empty();
        }
    }

    /** Whether it shows every value as it is. */
    public boolean isGeneral() {
        return isGeneral;
    }

    /** Whether it shows a whole number, or a date, alike in every country: it has no decimals, thousands or names of months. */
    public boolean isUniversal() {
        return isUniversal;
    }

    /** Accountants take the colour for the minus. */
    public boolean showsDebtsInRed() {
        return RED_FOR_DEBTS.matcher(code).find();
    }

    /** Empty unless it is a format for dates. */
    public Optional<LocalDate> dateOf(double days) {
        return isDate ? Optional.of(dayZero.plusDays((int) days)) : Optional.empty();
    }

    /** With a point for the decimal mark. Empty for a general format or a date, and where the library cannot tell. */
    public Optional<String> shown(Object value) {
        try {
            return (value instanceof Double ? forNumbers : forTexts).map(format -> format.apply(value).text);
        } catch (RuntimeException _) {
            return Optional.empty();
        }
    }
}
