package coop.tidewater.cli.sheet;

import java.io.IOException;
import java.util.stream.Stream;

/** One way to see a file as rows: a worksheet of a workbook, or a text cut at one separator. */
sealed interface Grid permits CsvGrid, XlsxGrid {
    /** Reads from the start. The stream throws {@link IllegalArgumentException} where the file is damaged. */
    Stream<SheetLine> lines() throws IOException;
}
