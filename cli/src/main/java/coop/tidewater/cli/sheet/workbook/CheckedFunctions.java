package coop.tidewater.cli.sheet.workbook;

import static coop.tidewater.cli.sheet.workbook.TrustedForms.unfit;

import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.poi.ss.formula.atp.AnalysisToolPak;
import org.apache.poi.ss.formula.eval.AreaEval;
import org.apache.poi.ss.formula.eval.ErrorEval;
import org.apache.poi.ss.formula.eval.RefEval;
import org.apache.poi.ss.formula.eval.ValueEval;
import org.apache.poi.ss.formula.functions.Countif;
import org.apache.poi.ss.formula.functions.Countifs;
import org.apache.poi.ss.formula.functions.FreeRefFunction;
import org.apache.poi.ss.formula.functions.Function;
import org.apache.poi.ss.formula.functions.LogicalFunction;
import org.apache.poi.ss.formula.functions.Sumif;
import org.apache.poi.ss.formula.functions.Sumifs;
import org.apache.poi.ss.formula.udf.UDFFinder;
import org.jspecify.annotations.Nullable;

/**
 * The functions that are believed only for some values, which are known only when they are called. The library lets none of its
 * own be replaced, so these have other names.
 */
final class CheckedFunctions implements UDFFinder {
    static final String PREFIX = "CHECKED_";

    private static final Map<String, FreeRefFunction> FUNCTIONS = Map.of(
            "COUNTIF", checked(free(new Countif()), given -> Criteria.requirePlain(given, 0)),
            "SUMIF", checked(free(new Sumif()), given -> Criteria.requirePlain(given, 0)),
            "SUMIFS", checked(Sumifs.instance, given -> Criteria.requirePlain(given, 1)),
            "COUNTIFS", checked(Countifs.instance, given -> Criteria.requirePlainForCounting(given)),
            "IFERROR", catching(AnalysisToolPak.instance.findFunction("IFERROR")),
            "ISERROR", catching(free(LogicalFunction.ISERROR)),
            "ISNUMBER", catching(free(LogicalFunction.ISNUMBER)));

    private static final Pattern QUOTED_OR_CALL = Pattern.compile(
            "(?i)\"[^\"]*\"|'[^']*'|\\[[^]]*]|(?<![\\w.])(" + String.join("|", FUNCTIONS.keySet()) + ")(?=\\s*\\()");

    static String renamedIn(String formula) {
        return QUOTED_OR_CALL
                .matcher(formula)
                .replaceAll(found -> found.group(1) == null
                        ? Matcher.quoteReplacement(found.group())
                        : PREFIX + found.group(1).toUpperCase(Locale.ROOT));
    }

    @Override
    public @Nullable FreeRefFunction findFunction(String name) {
        return name.startsWith(PREFIX) ? FUNCTIONS.get(name.substring(PREFIX.length())) : null;
    }

    private static FreeRefFunction free(Function function) {
        return (given, at) -> function.evaluate(given, at.getRowIndex(), at.getColumnIndex());
    }

    private static FreeRefFunction checked(FreeRefFunction function, Consumer<ValueEval[]> check) {
        return (given, at) -> {
            check.accept(given);
            return function.evaluate(given, at);
        };
    }

    /** A spreadsheet computes with texts such as "5%" and "2027-01-01". The library fails on them, and that must not be hidden. */
    private static FreeRefFunction catching(FreeRefFunction function) {
        return checked(function, given -> {
            if (ErrorEval.VALUE_INVALID.equals(contentOf(given[0]))) {
                throw unfit("catching the error #VALUE!");
            }
        });
    }

    /** Of an argument that is one value, or one cell. */
    static ValueEval contentOf(ValueEval argument) {
        return switch (argument) {
            case RefEval cell -> cell.getInnerValueEval(cell.getFirstSheetIndex());
            case AreaEval area -> area.getRelativeValue(0, 0);
            default -> argument;
        };
    }
}
