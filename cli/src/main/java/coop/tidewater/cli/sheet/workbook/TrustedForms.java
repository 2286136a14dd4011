package coop.tidewater.cli.sheet.workbook;

import coop.tidewater.cli.sheet.workbook.Evaluation.UnfitException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.poi.ss.formula.ptg.AbstractFunctionPtg;
import org.apache.poi.ss.formula.ptg.AreaI;
import org.apache.poi.ss.formula.ptg.AttrPtg;
import org.apache.poi.ss.formula.ptg.ConcatPtg;
import org.apache.poi.ss.formula.ptg.ControlPtg;
import org.apache.poi.ss.formula.ptg.FuncVarPtg;
import org.apache.poi.ss.formula.ptg.MemAreaPtg;
import org.apache.poi.ss.formula.ptg.MemFuncPtg;
import org.apache.poi.ss.formula.ptg.MissingArgPtg;
import org.apache.poi.ss.formula.ptg.NamePtg;
import org.apache.poi.ss.formula.ptg.NameXPxg;
import org.apache.poi.ss.formula.ptg.PercentPtg;
import org.apache.poi.ss.formula.ptg.Ptg;
import org.apache.poi.ss.formula.ptg.RefPtgBase;
import org.apache.poi.ss.formula.ptg.ScalarConstantPtg;
import org.apache.poi.ss.formula.ptg.StringPtg;
import org.apache.poi.ss.formula.ptg.ValueOperatorPtg;

/**
 * The functions and forms in which the library is believed. Where it errs it tends to give 0 or a part of a sum, and so does an old
 * result, so their agreement would prove nothing. FormulaCorpusTest compares all that is listed here with a spreadsheet program.
 */
final class TrustedForms {
    /** A letter for each argument, of which the last repeats: v is one value, r may be a range, and a may be computed from ranges. */
    static final Map<String, String> ARGUMENTS = byName(Map.of(
            "v",
            "ABS CEILING CHOOSE CONCATENATE DATE DAY EDATE EOMONTH EXACT FALSE FIND FLOOR HOUR IF IFERROR IFNA"
                    + " INT ISBLANK ISERROR ISNA ISNUMBER ISTEXT LEFT LEN LOWER MID MINUTE MOD MONTH MROUND NOT"
                    + " POWER REPT RIGHT ROUND ROUNDDOWN ROUNDUP SIGN SQRT SUBSTITUTE TEXT TRIM TRUE TRUNC UPPER"
                    + " VALUE WEEKDAY YEAR",
            "r",
            "AND AVERAGE CONCAT COUNT COUNTA COUNTBLANK MAX MEDIAN MIN OR PRODUCT ROW ROWS SUM",
            "a",
            "SUMPRODUCT",
            "rv",
            "COUNTIF INDEX LARGE SMALL",
            "vr",
            "SUBTOTAL",
            "rvr",
            "SUMIF",
            "vrv",
            "HLOOKUP MATCH VLOOKUP",
            "rv".repeat(16),
            "COUNTIFS",
            "r" + "rv".repeat(16),
            "SUMIFS"));

    private static final Set<String> OF_DATES = Set.of("DATE", "DAY", "EDATE", "EOMONTH", "MONTH", "WEEKDAY", "YEAR");
    private static final Pattern FORMAT_OF_A_NUMBER = Pattern.compile("0+(\\.0+)?");
    private static final Pattern FORMAT_OF_A_DATE = Pattern.compile("(?i)((yyyy|yy|m{1,4}|dd?)([-/. ]|$))+");

    private enum Shape {
        VALUE,
        RANGE,
        COMPUTED
    }

    /** @param token the last of those that make it */
    private record Operand(Shape shape, Ptg token) {}

    private final boolean countsDaysFrom1904;
    private final Function<NamePtg, Ptg[]> definitions;

    TrustedForms(boolean countsDaysFrom1904, Function<NamePtg, Ptg[]> definitions) {
        this.countsDaysFrom1904 = countsDaysFrom1904;
        this.definitions = definitions;
    }

    private static Map<String, String> byName(Map<String, String> namesByArguments) {
        var all = new HashMap<String, String>();
        namesByArguments.forEach(
                (arguments, names) -> List.of(names.split(" ")).forEach(name -> all.put(name, arguments)));
        return Map.copyOf(all);
    }

    /** @param tokens in reverse Polish order */
    void require(Ptg[] tokens) {
        shapeOf(tokens);
    }

    private Shape shapeOf(Ptg[] tokens) {
        var stack = new ArrayList<Operand>();
        for (Ptg token : tokens) {
            boolean isSum = token instanceof AttrPtg attribute && attribute.isSum();
            if (!isSum && (token instanceof ControlPtg || token instanceof MemFuncPtg || token instanceof MemAreaPtg)) {
                continue;
            }
            Shape shape = switch (token) {
                case AttrPtg _ -> call("SUM", take(stack, 1));
                case AbstractFunctionPtg function -> call(function, stack);
                case ValueOperatorPtg operator -> apply(operator, take(stack, operator.getNumberOfOperands()));
                case AreaI area ->
                    area.getFirstRow() == area.getLastRow() && area.getFirstColumn() == area.getLastColumn()
                            ? Shape.VALUE
                            : Shape.RANGE;
                case NamePtg name -> shapeOf(name);
                case MissingArgPtg _ -> throw unfit("an argument that is left out");
                case NameXPxg name when name.getSheetName() == null -> Shape.VALUE;
                case ScalarConstantPtg _, RefPtgBase _ -> Shape.VALUE;
                default -> throw unfit("an unusual kind of range");
            };
            stack.add(new Operand(shape, token));
        }
        return stack.getLast().shape;
    }

    private Shape shapeOf(NamePtg name) {
        Shape shape = shapeOf(definitions.apply(name));
        if (shape == Shape.COMPUTED) {
            throw unfit("a name that computes with a range");
        }
        return shape;
    }

    private static List<Operand> take(List<Operand> stack, int count) {
        List<Operand> top = stack.subList(stack.size() - count, stack.size());
        List<Operand> taken = List.copyOf(top);
        top.clear();
        return taken;
    }

    private static Shape apply(ValueOperatorPtg operator, List<Operand> operands) {
        if (operands.stream().allMatch(operand -> operand.shape == Shape.VALUE)) {
            return Shape.VALUE;
        }
        if (operator instanceof ConcatPtg || operator instanceof PercentPtg) {
            throw unfit("& or % applied to a range");
        }
        return Shape.COMPUTED;
    }

    private Shape call(AbstractFunctionPtg function, List<Operand> stack) {
        List<Operand> given = take(stack, function.getNumberOfOperands());
        String name = function.getName();
        if (function.isExternalFunction()) {
            name = given.getFirst().token instanceof NameXPxg known ? known.getNameName() : "an unknown function";
            given = given.subList(1, given.size());
        }
        String bare = name.replace(CheckedFunctions.PREFIX, "").replace("_xlfn.", "");
        if (!ARGUMENTS.containsKey(bare)) {
            throw unfit(name);
        }
        // The library computes with each cell of a range only if SUMPRODUCT is the very next function of this kind.
        if (function instanceof FuncVarPtg && stack.stream().anyMatch(operand -> operand.shape == Shape.COMPUTED)) {
            throw unfit(bare + " in the middle of a computation with ranges");
        }
        return call(bare, given);
    }

    private Shape call(String name, List<Operand> given) {
        String kinds = ARGUMENTS.getOrDefault(name, "v");
        for (int place = 0; place < given.size(); place++) {
            char kind = kinds.charAt(Math.min(place, kinds.length() - 1));
            Shape shape = given.get(place).shape;
            if ((shape == Shape.RANGE && kind == 'v') || (shape == Shape.COMPUTED && kind != 'a')) {
                throw unfit(name + " for each cell of a range");
            }
        }
        boolean isOfDates = OF_DATES.contains(name);
        if (name.equals("TEXT")) {
            String format = given.getLast().token instanceof StringPtg text ? text.getValue() : "";
            isOfDates = FORMAT_OF_A_DATE.matcher(format).matches();
            if (!isOfDates && !FORMAT_OF_A_NUMBER.matcher(format).matches()) {
                throw unfit("TEXT with that format");
            }
        }
        if (isOfDates && countsDaysFrom1904) {
            throw unfit(name + " in a workbook that counts its dates from 1904");
        }
        return Shape.VALUE;
    }

    static UnfitException unfit(String what) {
        return new UnfitException("depends on " + what + ", which cannot be evaluated here");
    }
}
