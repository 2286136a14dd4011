package coop.tidewater.cli.sheet.workbook;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.poi.ss.SpreadsheetVersion;
import org.apache.poi.ss.util.CellRangeAddress;
import org.jspecify.annotations.Nullable;

/** One worksheet's cells, and which of them are hidden or merged. Rows and columns count from 0. */
public final class Worksheet {
    private static final @Nullable StoredCell[] EMPTY = {};

    private final Workbook book;
    private final int index;
    private final String name;
    private final List<@Nullable StoredCell[]> rows = new ArrayList<>();
    private final BitSet hiddenRows = new BitSet();
    private final BitSet hiddenColumns = new BitSet();

    /** By the column that has a range's value: its first and last row. */
    private final Map<Integer, TreeMap<Integer, Integer>> merged = new HashMap<>();

    Worksheet(Workbook book, int index, String name) {
        this.book = book;
        this.index = index;
        this.name = name;
    }

    Workbook book() {
        return book;
    }

    int index() {
        return index;
    }

    public String name() {
        return name;
    }

    public int height() {
        return rows.size();
    }

    public int width(int row) {
        return rows.get(row).length;
    }

    public @Nullable StoredCell cell(int row, int column) {
        @Nullable StoredCell[] cells = row < rows.size() ? rows.get(row) : EMPTY;
        return column < cells.length ? cells[column] : null;
    }

    public boolean hidesRow(int row) {
        return hiddenRows.get(row);
    }

    public boolean hidesColumn(int column) {
        return hiddenColumns.get(column);
    }

    public boolean joinsTheRowAbove(int row, int column) {
        TreeMap<Integer, Integer> ranges = merged.get(column);
        Map.Entry<Integer, Integer> range = ranges == null ? null : ranges.lowerEntry(row);
        return range != null && row <= range.getValue();
    }

    void put(int row, int column, StoredCell cell) {
        requireWithinBounds(row, column);
        book.makeRoomFor(Math.max(0, row + 1 - rows.size()));
        while (rows.size() <= row) {
            rows.add(EMPTY);
        }
        int width = width(row);
        if (column >= width) {
            rows.set(row, Arrays.copyOf(rows.get(row), Math.max(column + 1, width + width / 2)));
            book.makeRoomFor(width(row) - width);
        }
        rows.get(row)[column] = cell;
    }

    void formatConditionally(CellRangeAddress range, NumberFormat format) {
        for (int row = Math.max(0, range.getFirstRow()); row < endOf(range.getLastRow(), height()); row++) {
            @Nullable StoredCell[] cells = rows.get(row);
            book.makeRoomFor(1);
            for (int column = Math.max(0, range.getFirstColumn());
                    column < endOf(range.getLastColumn(), cells.length);
                    column++) {
                StoredCell cell = cells[column];
                book.makeRoomFor(
                        1 + (cell == null ? 0 : cell.conditionalFormats().size()));
                cells[column] = cell == null ? null : cell.withConditional(format);
            }
        }
    }

    /** @param last -1 in a range of whole rows or columns */
    private static int endOf(int last, int size) {
        return last < 0 ? size : Math.min(last + 1, size);
    }

    void hideRow(int row) {
        requireWithinBounds(row, 0);
        hiddenRows.set(row);
    }

    void hideColumns(int first, int last) {
        hiddenColumns.set(first, Math.min(SpreadsheetVersion.EXCEL2007.getMaxColumns(), last + 1));
    }

    void merge(CellRangeAddress range) {
        merged.computeIfAbsent(range.getFirstColumn(), _ -> new TreeMap<>())
                .put(range.getFirstRow(), range.getLastRow());
    }

    private static void requireWithinBounds(int row, int column) {
        new CellRangeAddress(row, row, column, column).validate(SpreadsheetVersion.EXCEL2007);
    }
}
