package coop.tidewater.cli.sheet.workbook;

import coop.tidewater.cli.sheet.workbook.StoredCell.Formula;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.poi.ss.util.CellAddress;
import org.apache.poi.ss.util.CellRangeAddress;
import org.apache.poi.util.XMLHelper;
import org.apache.poi.xssf.usermodel.XSSFRichTextString;
import org.jspecify.annotations.Nullable;

/** Streams a worksheet's XML. The library's handler for that gives a cell's formula or its formatted value, never what is stored. */
final class WorksheetParser {
    private static final double SECONDS_OF_A_DAY = 86_400;

    /** In empty cells. A few bytes of XML can ask for millions of these, and each is an object. */
    private static final long ROOM_OF_A_CELL_IN_AN_ARRAY = 8;

    private final Workbook book;
    private final XMLStreamReader xml;
    private final Map<String, Formula> shared = new HashMap<>();
    private final List<Formula> arrays = new ArrayList<>();
    private int row = -1;
    private int column;

    WorksheetParser(Workbook book, InputStream bytes) throws XMLStreamException {
        this.book = book;
        this.xml = XMLHelper.newXMLInputFactory().createXMLStreamReader(bytes);
    }

    Worksheet read(int index, String name) throws XMLStreamException {
        var sheet = new Worksheet(book, index, name);
        while (xml.hasNext()) {
            if (xml.next() == XMLStreamReader.START_ELEMENT) {
                readElement(sheet);
            }
        }
        for (Formula array : arrays) {
            spread(array, Objects.requireNonNull(array.array()), sheet);
        }
        return sheet;
    }

    /** For the part that holds the texts of all worksheets. */
    List<String> readSharedTexts() throws XMLStreamException {
        var texts = new ArrayList<String>();
        while (xml.hasNext()) {
            if (xml.next() == XMLStreamReader.START_ELEMENT
                    && xml.getLocalName().equals("si")) {
                book.makeRoomFor(1);
                texts.add(unescaped(readText("si")));
            }
        }
        return texts;
    }

    private void readElement(Worksheet sheet) throws XMLStreamException {
        switch (xml.getLocalName()) {
            case "c" -> readCell(sheet);
            case "row" -> {
                row = number("r", row + 2) - 1;
                column = -1;
                if (isSet("hidden") || (isSet("customHeight") && isZero("ht"))) {
                    sheet.hideRow(row);
                }
            }
            case "col" -> {
                if (isSet("hidden") || isZero("width")) {
                    sheet.hideColumns(number("min", 1) - 1, number("max", 1) - 1);
                }
            }
            case "mergeCell" -> sheet.merge(CellRangeAddress.valueOf(attribute("ref")));
            case "conditionalFormatting" -> readConditionalFormats(sheet);
            default -> {}
        }
    }

    /** They come after the cells. In an extension, the format and the ranges are elements. */
    private void readConditionalFormats(Worksheet sheet) throws XMLStreamException {
        String ranges = attribute("sqref");
        var formats = new ArrayList<NumberFormat>();
        while (isWithin("conditionalFormatting")) {
            switch (xml.getLocalName()) {
                case "cfRule" ->
                    book.formatOfRule(number("dxfId", Integer.MAX_VALUE)).ifPresent(formats::add);
                case "numFmt" ->
                    formats.add(NumberFormat.of(
                            number("numFmtId", 0), xml.getAttributeValue(null, "formatCode"), book.dayZero()));
                case "sqref" -> ranges = xml.getElementText();
                default -> {}
            }
        }
        for (NumberFormat format : formats) {
            for (String range : ranges.strip().split("\\s+", -1)) {
                book.makeRoomFor(1);
                sheet.formatConditionally(CellRangeAddress.valueOf(range), format);
            }
        }
    }

    private void readCell(Worksheet sheet) throws XMLStreamException {
        CellAddress at = attribute("r").isEmpty() ? new CellAddress(row, column + 1) : new CellAddress(attribute("r"));
        column = at.getColumn();
        String type = attribute("t");
        int style = number("s", 0);
        String written = "";
        Formula formula = null;
        while (isWithin("c")) {
            switch (xml.getLocalName()) {
                case "v" -> written = xml.getElementText();
                case "is" -> written = readText("is");
                case "f" -> formula = readFormula(at);
                default -> {}
            }
        }
        Object value = valueOf(written, type);
        if (value != null || formula != null) {
            sheet.put(at.getRow(), column, new StoredCell(value, book.formatOf(style), formula));
        }
    }

    /** Without the guides to its pronunciation. */
    private String readText(String element) throws XMLStreamException {
        var text = new StringBuilder();
        boolean isGuide = false;
        while (isWithin(element)) {
            isGuide |= xml.getLocalName().equals("rPh");
            if (!isGuide && xml.getLocalName().equals("t")) {
                text.append(xml.getElementText());
            }
        }
        return text.toString();
    }

    private Formula readFormula(CellAddress at) throws XMLStreamException {
        String type = attribute("t");
        String group = attribute("si");
        CellRangeAddress array =
                type.equals("array") || type.equals("dataTable") ? CellRangeAddress.valueOf(attribute("ref")) : null;
        var formula = new Formula(xml.getElementText(), at, array);
        if (array != null) {
            arrays.add(formula);
        }
        if (!type.equals("shared")) {
            return formula;
        }
        if (!formula.text().isEmpty()) {
            shared.put(group, formula);
        }
        return shared.getOrDefault(group, formula);
    }

    /** Only the first cell of an array formula's range says that it is one. */
    private void spread(Formula formula, CellRangeAddress range, Worksheet sheet) {
        book.makeRoomFor(ROOM_OF_A_CELL_IN_AN_ARRAY
                * (range.getLastRow() - range.getFirstRow() + 1)
                * (range.getLastColumn() - range.getFirstColumn() + 1));
        for (CellAddress at : range) {
            StoredCell cell = sheet.cell(at.getRow(), at.getColumn());
            sheet.put(
                    at.getRow(),
                    at.getColumn(),
                    cell == null
                            ? new StoredCell(null, book.formatOf(0), formula)
                            : new StoredCell(cell.value(), cell.format(), formula));
        }
    }

    private @Nullable Object valueOf(String written, String type) {
        if (type.equals("str") || type.equals("inlineStr")) {
            return unescaped(written);
        }
        if (written.isBlank()) {
            return null;
        }
        return switch (type) {
            case "", "n" -> new BigDecimal(written.strip()).doubleValue();
            case "s" -> book.sharedText(Integer.parseInt(written.strip()));
            case "b" -> written.matches("(?i)1|true");
            case "d" -> daysOf(written.replace("Z", ""));
            case "e" -> written;
            default -> throw new IllegalStateException("a cell is of the unknown type " + type);
        };
    }

    private static String unescaped(String text) {
        return text.contains("_x") ? new XSSFRichTextString(text).getString() : text;
    }

    /** @param moment a date, a time or both, as in 2027-01-08T07:30:00 */
    private double daysOf(String moment) {
        double days = 0;
        for (String part : moment.split("T", -1)) {
            days += part.contains(":")
                    ? LocalTime.parse(part).toSecondOfDay() / SECONDS_OF_A_DAY
                    : ChronoUnit.DAYS.between(book.dayZero(), LocalDate.parse(part));
        }
        return days;
    }

    /** Goes to the next element that starts before this one ends. */
    private boolean isWithin(String element) throws XMLStreamException {
        while (xml.next() != XMLStreamReader.START_ELEMENT) {
            if (xml.isEndElement() && xml.getLocalName().equals(element)) {
                return false;
            }
        }
        return true;
    }

    private boolean isSet(String name) {
        return attribute(name).equals("1") || attribute(name).equals("true");
    }

    private boolean isZero(String name) {
        return !attribute(name).isEmpty() && Double.parseDouble(attribute(name)) == 0;
    }

    private int number(String name, int otherwise) {
        return attribute(name).isEmpty() ? otherwise : Integer.parseUnsignedInt(attribute(name));
    }

    private String attribute(String name) {
        return Objects.requireNonNullElse(xml.getAttributeValue(null, name), "");
    }
}
