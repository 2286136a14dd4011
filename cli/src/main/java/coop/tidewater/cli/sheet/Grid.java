package coop.tidewater.cli.sheet;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** One way to see a file as rows: a worksheet of a workbook, or a text cut at one separator. */
sealed interface Grid permits CsvGrid, XlsxGrid {
    /** Reads from the start. The stream throws {@link IllegalArgumentException} where the file is damaged. */
    Stream<SheetLine> lines() throws IOException;

    /** What is wrong with the first formulas, from the header down, that do not give their stored values. */
    default List<String> faultyFormulas(SheetLine header, Collection<Integer> places, int most) throws IOException {
        return List.of();
    }
}
