package coop.tidewater.cli.sheet.workbook;

import java.util.List;
import java.util.stream.Stream;
import org.apache.poi.ss.util.CellAddress;
import org.apache.poi.ss.util.CellRangeAddress;
import org.jspecify.annotations.Nullable;

/**
 * A cell as the file holds it.
 *
 * @param value a {@link Double}, a {@link Boolean} or a {@link String}, as which an error counts. A formula may have none, and what
 *     it has is only the file's word until {@link FormulaCheck} has confirmed it
 * @param conditionalFormats those that may take the place of its own. Their conditions are not evaluated
 */
public record StoredCell(
        @Nullable Object value,
        NumberFormat format,
        @Nullable Formula formula,
        List<NumberFormat> conditionalFormats) {
    StoredCell(@Nullable Object value, NumberFormat format, @Nullable Formula formula) {
        this(value, format, formula, List.of());
    }

    StoredCell withConditional(NumberFormat other) {
        return new StoredCell(
                value,
                format,
                formula,
                Stream.concat(conditionalFormats.stream(), Stream.of(other))
                        .distinct()
                        .toList());
    }

    /**
     * @param origin the cell that the text was written for. In another cell that shares it, relative references move along
     * @param array the cells that get its results, if it is an array formula
     */
    public record Formula(
            String text, CellAddress origin, @Nullable CellRangeAddress array) {}
}
