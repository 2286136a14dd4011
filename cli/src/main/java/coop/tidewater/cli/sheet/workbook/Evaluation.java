package coop.tidewater.cli.sheet.workbook;

import coop.tidewater.cli.sheet.workbook.StoredCell.Formula;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.poi.ss.SpreadsheetVersion;
import org.apache.poi.ss.formula.EvaluationCell;
import org.apache.poi.ss.formula.EvaluationName;
import org.apache.poi.ss.formula.EvaluationSheet;
import org.apache.poi.ss.formula.FormulaParser;
import org.apache.poi.ss.formula.FormulaType;
import org.apache.poi.ss.formula.IStabilityClassifier;
import org.apache.poi.ss.formula.SharedFormula;
import org.apache.poi.ss.formula.WorkbookEvaluator;
import org.apache.poi.ss.formula.eval.ValueEval;
import org.apache.poi.ss.formula.ptg.NamePtg;
import org.apache.poi.ss.formula.ptg.Ptg;
import org.apache.poi.ss.usermodel.CellType;
import org.apache.poi.ss.util.CellRangeAddress;
import org.apache.poi.ss.util.CellReference;
import org.apache.poi.xssf.usermodel.BaseXSSFEvaluationWorkbook;
import org.apache.poi.xssf.usermodel.XSSFTable;
import org.apache.poi.xssf.usermodel.XSSFWorkbook;
import org.jspecify.annotations.Nullable;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTDefinedName;

/**
 * Lets the library evaluate a {@link Workbook}'s formulas. It is never told a formula's stored value, and knows no other file, so a
 * result rests only on what was typed into this one.
 */
final class Evaluation extends BaseXSSFEvaluationWorkbook {
    /** A run that is repeated tomorrow must pay under the same references. */
    private static final Pattern VOLATILE = Pattern.compile("(?i)\\b(NOW|TODAY|RAND[A-Z]*)\\s*\\(");

    private static final Pattern OF_ANOTHER_FILE = Pattern.compile("(?<![\\w\\]\\[])\\[\\d+]");
    private static final Pattern TOTAL_OF_ITS_TABLE = Pattern.compile("^SUBTOTAL\\(\\d+,(?=\\[)");
    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*\"");
    private static final Pattern NO_REFERENCE = Pattern.compile("\"[^\"]*\"|'[^']*'|\\[[^]]*]");

    /** A cell, or the end of a range of whole rows or columns, that lacks a dollar sign. */
    private static final Pattern RELATIVE =
            Pattern.compile("(?i)(?<![\\w$.])(\\$?[A-Z]{1,3}\\d+|[A-Z]{1,3}\\$\\d+)(?![\\w.(!])"
                    + "|(?<![\\w$.])([A-Z]{1,3}|\\d+):|:([A-Z]{1,3}|\\d+)(?![\\w$.(!])");

    private static final SharedFormula SHARED = new SharedFormula(SpreadsheetVersion.EXCEL2007);

    /** Its message goes after "the formula". */
    static final class UnfitException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnfitException(String message) {
            super(message);
        }
    }

    private final Workbook book;
    private final Runnable onFormula;
    private final Map<Integer, Sheet> sheets = new HashMap<>();
    private final Map<String, XSSFTable> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final List<Name> names = new ArrayList<>();
    private final TrustedForms trusted;
    private final WorkbookEvaluator evaluator;

    /** @param onFormula is run whenever the evaluation of another formula begins */
    Evaluation(Workbook book, Runnable onFormula) {
        super(new XSSFWorkbook());
        this.book = book;
        this.onFormula = onFormula;
        book.sheetNames().forEach(_uBook::createSheet);
        book.tables().forEach(table -> tables.put(table.getName(), table));
        for (CTDefinedName name : book.definedNames()) {
            int sheet = name.isSetLocalSheetId() ? (int) name.getLocalSheetId() : -1;
            names.add(new Name(this, names.size(), name.getName(), sheet, name.getStringValue()));
        }
        _uBook.addToolPack(new CheckedFunctions());
        trusted = new TrustedForms(
                book.countsDaysFrom1904(), name -> getName(name).getNameDefinition());
        // Or it would remember every cell that each lookup has passed.
        evaluator = new WorkbookEvaluator(this, IStabilityClassifier.TOTALLY_IMMUTABLE, null);
    }

    private static String fit(String formula) {
        String bare = QUOTED.matcher(formula).replaceAll("");
        Matcher changing = VOLATILE.matcher(bare);
        if (changing.find()) {
            throw new UnfitException(
                    "depends on " + changing.group(1).toUpperCase(Locale.ROOT) + ", which changes by itself");
        }
        if (OF_ANOTHER_FILE.matcher(bare).find()) {
            throw new UnfitException("depends on another file");
        }
        return CheckedFunctions.renamedIn(formula);
    }

    ValueEval evaluate(int sheet, int row, int column) {
        return evaluator.evaluate(Objects.requireNonNull(getSheet(sheet).getCell(row, column)));
    }

    @Override
    public Ptg[] getFormulaTokens(EvaluationCell of) {
        onFormula.run();
        if (book.hasPrecisionAsDisplayed()) {
            throw TrustedForms.unfit("the workbook's setting 'precision as displayed'");
        }
        Cell cell = (Cell) of;
        Formula formula = Objects.requireNonNull(cell.stored.formula());
        boolean isArray = formula.array() != null;
        Ptg[] tokens = FormulaParser.parse(
                fit(withItsTable(formula.text(), cell)),
                this,
                isArray ? FormulaType.ARRAY : FormulaType.CELL,
                getSheetIndex(cell.sheet),
                formula.origin().getRow());
        trusted.require(tokens);
        return isArray
                ? tokens
                : SHARED.convertSharedFormulas(
                        tokens,
                        cell.row - formula.origin().getRow(),
                        cell.column - formula.origin().getColumn());
    }

    /** Some programs leave a table's name out of its own total, where the library needs it. */
    private String withItsTable(String formula, Cell cell) {
        var at = new CellReference(cell.sheet.cells.name(), cell.row, cell.column, false, false);
        return TOTAL_OF_ITS_TABLE
                .matcher(formula)
                .replaceFirst(start -> start.group()
                        + tables.values().stream()
                                .filter(table -> table.contains(at))
                                .map(table -> Matcher.quoteReplacement(table.getName()))
                                .findFirst()
                                .orElse(""));
    }

    /** A worksheet's own name goes before the workbook's. */
    @Override
    public @Nullable EvaluationName getName(String name, int sheet) {
        return names.stream()
                .filter(known -> known.text().equalsIgnoreCase(name))
                .filter(known -> known.sheet() == sheet || known.sheet() < 0)
                .max(Comparator.comparingInt(Name::sheet))
                .orElse(null);
    }

    @Override
    public EvaluationName getName(NamePtg token) {
        return names.get(token.getIndex());
    }

    @Override
    public EvaluationSheet getSheet(int index) {
        return sheets.computeIfAbsent(index, _ -> new Sheet(book.sheet(index)));
    }

    @Override
    public int getSheetIndex(EvaluationSheet sheet) {
        return ((Sheet) sheet).cells.index();
    }

    @Override
    public @Nullable XSSFTable getTable(String name) {
        return tables.get(name);
    }

    /** @param sheet the one in which it holds, or -1 for all */
    private record Name(Evaluation book, int index, String text, int sheet, String formula) implements EvaluationName {
        @Override
        public String getNameText() {
            return text;
        }

        @Override
        public Ptg[] getNameDefinition() {
            // The library would read it as from A1, whichever cell uses the name.
            if (RELATIVE.matcher(NO_REFERENCE.matcher(formula).replaceAll("_")).find()) {
                throw new UnfitException(
                        "depends on the name " + text + ", whose relative reference cannot be evaluated here");
            }
            return FormulaParser.parse(fit(formula), book, FormulaType.NAMEDRANGE, sheet);
        }

        @Override
        public NamePtg createPtg() {
            return new NamePtg(index);
        }

        @Override
        public boolean isFunctionName() {
            return false;
        }

        @Override
        public boolean hasFormula() {
            return true;
        }

        @Override
        public boolean isRange() {
            return true;
        }
    }

    private record Sheet(Worksheet cells) implements EvaluationSheet {
        @Override
        public @Nullable EvaluationCell getCell(int row, int column) {
            StoredCell stored = cells.cell(row, column);
            return stored == null ? null : new Cell(this, row, column, stored);
        }

        @Override
        public int getLastRowNum() {
            return cells.height() - 1;
        }

        @Override
        public boolean isRowHidden(int row) {
            return cells.hidesRow(row);
        }

        @Override
        public void clearAllCachedResultValues() {}
    }

    private record Cell(Sheet sheet, int row, int column, StoredCell stored) implements EvaluationCell {
        private record Place(int sheet, int row, int column) {}

        @Override
        public Object getIdentityKey() {
            return new Place(sheet.cells.index(), row, column);
        }

        @Override
        public EvaluationSheet getSheet() {
            return sheet;
        }

        @Override
        public int getRowIndex() {
            return row;
        }

        @Override
        public int getColumnIndex() {
            return column;
        }

        @Override
        public CellType getCellType() {
            if (stored.formula() != null) {
                return CellType.FORMULA;
            }
            return switch (typed()) {
                case Double _ -> CellType.NUMERIC;
                case Boolean _ -> CellType.BOOLEAN;
                default -> CellType.STRING;
            };
        }

        private Object typed() {
            return Objects.requireNonNull(stored.formula() == null ? stored.value() : null);
        }

        @Override
        public double getNumericCellValue() {
            return (Double) typed();
        }

        @Override
        public String getStringCellValue() {
            return (String) typed();
        }

        @Override
        public boolean getBooleanCellValue() {
            return (Boolean) typed();
        }

        @Override
        public int getErrorCellValue() {
            throw new IllegalStateException("an error that was typed is a text");
        }

        @Override
        public CellType getCachedFormulaResultType() {
            throw new IllegalStateException("a stored result is not believed");
        }

        @Override
        public @Nullable CellRangeAddress getArrayFormulaRange() {
            Formula formula = stored.formula();
            return formula == null ? null : formula.array();
        }

        @Override
        public boolean isPartOfArrayFormulaGroup() {
            return getArrayFormulaRange() != null;
        }
    }
}
