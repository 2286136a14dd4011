package coop.tidewater.cli.sheet;

import coop.tidewater.cli.sheet.workbook.FormulaCheck;
import coop.tidewater.cli.sheet.workbook.Workbook;
import coop.tidewater.cli.sheet.workbook.Worksheet;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A worksheet that is not hidden.
 *
 * @param isOpen whether it was on the screen when the file was saved
 */
record XlsxGrid(Worksheet worksheet, boolean isOpen) implements Grid {
    static List<XlsxGrid> allOf(Workbook book) {
        return book.visibleSheets().stream()
                .map(worksheet -> new XlsxGrid(worksheet, book.shows(worksheet)))
                .toList();
    }

    String name() {
        return worksheet.name();
    }

    boolean hides(int place) {
        return worksheet.hidesColumn(place);
    }

    boolean joinsTheRowAbove(SheetLine line, int place) {
        return worksheet.joinsTheRowAbove(rowOf(line), place);
    }

    @Override
    public Stream<SheetLine> lines() {
        return IntStream.range(0, worksheet.height()).mapToObj(this::lineOf);
    }

    @Override
    public List<String> faultyFormulas(SheetLine header, Collection<Integer> places, int most) throws IOException {
        return FormulaCheck.faultsIn(worksheet, rowOf(header), places, most).stream()
                .map(fault -> "line " + (fault.row() + 1) + ": " + fault.complaint())
                .toList();
    }

    private SheetLine lineOf(int row) {
        List<XlsxCell> cells = IntStream.range(0, worksheet.width(row))
                .mapToObj(column -> XlsxCell.of(worksheet.cell(row, column), row, column))
                .toList();
        return SheetLine.of(row + 1L, cells.stream().map(XlsxCell::text).toList(), cells, worksheet.hidesRow(row));
    }

    private static int rowOf(SheetLine line) {
        return (int) line.number() - 1;
    }
}
