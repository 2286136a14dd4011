package coop.tidewater.cli.sheet.workbook;

import static coop.tidewater.cli.sheet.workbook.CheckedFunctions.contentOf;
import static coop.tidewater.cli.sheet.workbook.TrustedForms.unfit;

import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.poi.ss.formula.eval.AreaEval;
import org.apache.poi.ss.formula.eval.BlankEval;
import org.apache.poi.ss.formula.eval.BoolEval;
import org.apache.poi.ss.formula.eval.NumberEval;
import org.apache.poi.ss.formula.eval.OperandResolver;
import org.apache.poi.ss.formula.eval.StringEval;
import org.apache.poi.ss.formula.eval.ValueEval;

/** Refuses a criterion of SUMIF or its like that the library and spreadsheet programs may match differently. */
final class Criteria {
    private static final Pattern COMPARISON = Pattern.compile("<>|<=|>=|<|>|=|");
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");
    private static final Pattern WILDCARD = Pattern.compile("[*?~]");

    /** What a spreadsheet may take for a date, a time, an amount or a truth, in some language. */
    private static final Pattern MAY_BE_A_VALUE = Pattern.compile(
            "(?iu)(?=.*\\d)([-+\\d/.,:%()'\\s\\p{Z}\\p{Sc}TE]|[AP]M|(jan|feb|m[a\u00e4]r|apr|ma[iy]|jun|jul|aug|sep|o[ck]t|nov|de[cz])\\p{L}*)++|true|false");

    /** The library makes a regular expression of a text with wildcards, and knows the case of these letters alone. */
    private static final Pattern SAFE_BESIDE_WILDCARDS = Pattern.compile("[-\\w *?#/]*");

    private record Size(int height, int width) {
        static Size of(ValueEval range) {
            return range instanceof AreaEval area ? new Size(area.getHeight(), area.getWidth()) : new Size(1, 1);
        }
    }

    private Criteria() {}

    /** @param first the place of the first range that has a criterion after it */
    static void requirePlain(ValueEval[] arguments, int first) {
        for (int place = first; place < arguments.length; place += 2) {
            if (!Size.of(arguments[place]).equals(Size.of(arguments[0]))) {
                throw unfit("a criterion for ranges of two sizes");
            }
            if (place + 1 < arguments.length) {
                requirePlain(contentOf(arguments[place + 1]), arguments[place]);
            }
        }
    }

    /** Programs differ on whether COUNTIFS counts the empty cells at the end of its first range. */
    static void requirePlainForCounting(ValueEval[] arguments) {
        requirePlain(arguments, 0);
        if (contentOf(arguments[1]) instanceof StringEval text
                && text.getStringValue().matches("(?s)=?|<>.+")) {
            throw unfit("COUNTIFS of empty cells");
        }
    }

    private static void requirePlain(ValueEval criterion, ValueEval range) {
        boolean isPlain = switch (criterion) {
            case StringEval text -> isPlain(text.getStringValue(), range);
            case NumberEval _ -> !holds(range, Criteria::isANumberAsText);
            case BoolEval _ -> !holds(range, cell -> cell instanceof NumberEval);
            case BlankEval _ -> holdsOnlyTexts(range);
            default -> false;
        };
        if (!isPlain) {
            throw unfit(
                    criterion instanceof StringEval text
                            ? "the criterion '" + text.getStringValue() + "'"
                            : "a criterion for cells of another kind");
        }
    }

    private static boolean isPlain(String criterion, ValueEval range) {
        Matcher start = COMPARISON.matcher(criterion);
        String comparison = start.lookingAt() ? start.group() : "";
        String text = criterion.substring(comparison.length());
        if (NUMBER.matcher(text).matches()) {
            return !holds(range, Criteria::isANumberAsText);
        }
        boolean hasWildcard = WILDCARD.matcher(text).find();
        if (MAY_BE_A_VALUE.matcher(text).matches()
                || (hasWildcard && !SAFE_BESIDE_WILDCARDS.matcher(text).matches())) {
            return false;
        }
        return switch (comparison) {
            case "", "=" -> !hasWildcard || holdsOnlyTexts(range);
            case "<>" -> holdsOnlyTexts(range);
            default -> false;
        };
    }

    private static boolean isANumberAsText(ValueEval cell) {
        return cell instanceof StringEval text
                && (MAY_BE_A_VALUE.matcher(text.getStringValue()).matches()
                        || OperandResolver.parseDouble(text.getStringValue()) != null);
    }

    private static boolean holdsOnlyTexts(ValueEval range) {
        return !holds(range, cell -> !(cell instanceof StringEval || cell instanceof BlankEval));
    }

    private static boolean holds(ValueEval range, Predicate<ValueEval> wanted) {
        if (!(range instanceof AreaEval area)) {
            return wanted.test(contentOf(range));
        }
        for (int row = 0; row < area.getHeight(); row++) {
            for (int column = 0; column < area.getWidth(); column++) {
                if (wanted.test(area.getRelativeValue(row, column))) {
                    return true;
                }
            }
        }
        return false;
    }
}
