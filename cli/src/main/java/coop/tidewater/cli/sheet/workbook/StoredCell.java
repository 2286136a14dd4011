package coop.tidewater.cli.sheet.workbook;

import org.apache.poi.ss.util.CellAddress;
import org.apache.poi.ss.util.CellRangeAddress;
import org.jspecify.annotations.Nullable;

/**
 * A cell as the file holds it.
 *
 * @param value a {@link Double}, a {@link Boolean} or a {@link String}, as which an error counts. A formula may have none, and what
 *     it has is only the file's word until {@link FormulaCheck} has confirmed it
 */
public record StoredCell(
        @Nullable Object value,
        NumberFormat format,
        @Nullable Formula formula) {
    /**
     * @param origin the cell that the text was written for. In another cell that shares it, relative references move along
     * @param array the cells that get its results, if it is an array formula
     */
    public record Formula(
            String text, CellAddress origin, @Nullable CellRangeAddress array) {}
}
