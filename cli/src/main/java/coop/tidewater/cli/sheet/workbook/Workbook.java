package coop.tidewater.cli.sheet.workbook;

import java.io.InputStream;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.poi.ooxml.POIXMLTypeLoader;
import org.apache.poi.openxml4j.opc.PackagePart;
import org.apache.poi.xssf.usermodel.XSSFTable;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTDefinedName;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTDxf;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTNumFmt;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTSheet;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTStylesheet;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTWorkbook;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.CTXf;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.STSheetState;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.StyleSheetDocument;
import org.openxmlformats.schemas.spreadsheetml.x2006.main.WorkbookDocument;

/**
 * An .xlsx file. The library's own workbook takes a kilobyte for each cell, so only the small parts are read as it reads them, and
 * a worksheet is streamed into a {@link Worksheet}. Each method throws {@link IllegalArgumentException} where the file is damaged.
 */
public final class Workbook implements AutoCloseable {
    /** With the empty ones before the last of each row, so that a cell in a far corner cannot fill the memory. */
    private static final int MAX_CELLS = 20_000_000;

    private final Path file;
    private final Parts parts;
    private final PackagePart main;
    private final CTWorkbook contents;
    private final List<CTSheet> sheets;
    private final List<Long> formatIdsByStyle = new ArrayList<>();
    private final Map<Long, String> formatCodes = new HashMap<>();
    private final Map<Long, NumberFormat> formats = new HashMap<>();
    private final List<Optional<NumberFormat>> formatsByRuleStyle = new ArrayList<>();
    private final Map<Integer, Worksheet> loaded = new HashMap<>();
    private final List<String> sharedTexts = new ArrayList<>();
    private long cells;

    private Workbook(Path file, Parts parts) throws Exception {
        this.file = file;
        this.parts = parts;
        main = parts.main();
        try (InputStream xml = parts.openSmall(main)) {
            contents = WorkbookDocument.Factory.parse(xml, POIXMLTypeLoader.DEFAULT_XML_OPTIONS)
                    .getWorkbook();
        }
        sheets = List.of(contents.getSheets().getSheetArray());
        for (PackagePart part : Parts.related(main, "styles")) {
            try (InputStream xml = parts.openSmall(part)) {
                note(StyleSheetDocument.Factory.parse(xml, POIXMLTypeLoader.DEFAULT_XML_OPTIONS)
                        .getStyleSheet());
            }
        }
        for (PackagePart part : Parts.related(main, "sharedStrings")) {
            try (InputStream xml = parts.open(part)) {
                sharedTexts.addAll(new WorksheetParser(this, xml).readSharedTexts());
            }
        }
    }

    private void note(CTStylesheet styles) {
        if (styles.isSetNumFmts()) {
            for (CTNumFmt format : styles.getNumFmts().getNumFmtArray()) {
                formatCodes.put(format.getNumFmtId(), format.getFormatCode());
            }
        }
        if (styles.isSetCellXfs()) {
            for (CTXf style : styles.getCellXfs().getXfArray()) {
                formatIdsByStyle.add(style.getNumFmtId());
            }
        }
        if (styles.isSetDxfs()) {
            for (CTDxf style : styles.getDxfs().getDxfArray()) {
                formatsByRuleStyle.add(Optional.ofNullable(style.getNumFmt())
                        .map(format -> NumberFormat.of((int) format.getNumFmtId(), format.getFormatCode(), dayZero())));
            }
        }
    }

    public static Workbook open(Path file) {
        return orDamaged(() -> {
            var parts = new Parts(file);
            try {
                return new Workbook(file, parts);
            } catch (Exception e) {
                parts.close();
                throw e;
            }
        });
    }

    /** Those that are not hidden. */
    public List<Worksheet> visibleSheets() {
        return orDamaged(() -> {
            var visible = new ArrayList<Worksheet>();
            for (int index = 0; index < sheets.size(); index++) {
                if (sheets.get(index).getState() == STSheetState.VISIBLE) {
                    visible.add(sheet(index));
                }
            }
            return visible;
        });
    }

    /** Whether it was on the screen when the file was saved. */
    public boolean shows(Worksheet sheet) {
        return orDamaged(() -> sheet.index()
                == (contents.isSetBookViews()
                        ? contents.getBookViews().getWorkbookViewArray(0).getActiveTab()
                        : 0));
    }

    Path file() {
        return file;
    }

    List<String> sheetNames() {
        return sheets.stream().map(CTSheet::getName).toList();
    }

    Worksheet sheet(int index) {
        return loaded.computeIfAbsent(
                index,
                _ -> orDamaged(() -> {
                    try (InputStream xml = parts.open(partOf(index))) {
                        return new WorksheetParser(this, xml)
                                .read(index, sheets.get(index).getName());
                    }
                }));
    }

    private PackagePart partOf(int index) throws Exception {
        return main.getRelatedPart(main.getRelationship(sheets.get(index).getId()));
    }

    /** Only formulas need them. */
    List<XSSFTable> tables() {
        return orDamaged(() -> {
            var tables = new ArrayList<XSSFTable>();
            for (int index = 0; index < sheets.size(); index++) {
                String sheetName = sheets.get(index).getName();
                for (PackagePart part : Parts.related(partOf(index), "table")) {
                    tables.add(new XSSFTable() {
                        @Override
                        public String getSheetName() {
                            return sheetName;
                        }
                    });
                    try (InputStream xml = parts.openSmall(part)) {
                        tables.getLast().readFrom(xml);
                    }
                }
            }
            return tables;
        });
    }

    List<CTDefinedName> definedNames() {
        return contents.isSetDefinedNames() ? List.of(contents.getDefinedNames().getDefinedNameArray()) : List.of();
    }

    String sharedText(int index) {
        return sharedTexts.get(index);
    }

    NumberFormat formatOf(int style) {
        return formats.computeIfAbsent(
                style < formatIdsByStyle.size() ? formatIdsByStyle.get(style) : 0L,
                id -> NumberFormat.of(id.intValue(), formatCodes.get(id), dayZero()));
    }

    /** For the style of a conditional format's rule. Most only give a colour. */
    Optional<NumberFormat> formatOfRule(int style) {
        return style < formatsByRuleStyle.size() ? formatsByRuleStyle.get(style) : Optional.empty();
    }

    LocalDate dayZero() {
        return countsDaysFrom1904() ? LocalDate.of(1904, 1, 1) : LocalDate.of(1899, 12, 30);
    }

    boolean countsDaysFrom1904() {
        return contents.isSetWorkbookPr() && contents.getWorkbookPr().getDate1904();
    }

    /** A spreadsheet then rounds each result to what its format shows. */
    boolean hasPrecisionAsDisplayed() {
        return contents.isSetCalcPr() && !contents.getCalcPr().getFullPrecision();
    }

    void makeRoomFor(long more) {
        cells += more;
        if (cells > MAX_CELLS) {
            throw new IllegalStateException("it spreads over more than " + MAX_CELLS + " cells");
        }
    }

    /** The library has no exception of its own for most kinds of damage. */
    private static <T> T orDamaged(Callable<T> reading) {
        try {
            return reading.call();
        } catch (DamagedException e) {
            throw e;
        } catch (Exception e) {
            throw new DamagedException(e);
        }
    }

    @Override
    public void close() {
        parts.close();
    }

    private static final class DamagedException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        DamagedException(Exception cause) {
            super(
                    "it cannot be read as an .xlsx workbook (" + cause.getMessage()
                            + "): save it again as .xlsx, or as CSV",
                    cause);
        }
    }
}
