package coop.tidewater.cli.sheet;

import coop.tidewater.node.config.TextFile;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.input.SequenceReader;

/** A text file whose cells are parted by this separator. It holds for the whole file, so no row is read in another way. */
record CsvGrid(Path file, Charset encoding, char separator) implements Grid {
    /** The library takes the end of a file for the end of a quote. A last row of our own shows whether one was open. */
    private static final String END = "\uFFFF";

    /** Spreadsheets write a semicolon where the comma is the decimal mark, and a tab in their "Unicode text". */
    static List<Grid> allOf(Path file, Charset encoding) {
        return Stream.of(',', ';', '\t', '|')
                .<Grid>map(separator -> new CsvGrid(file, encoding, separator))
                .toList();
    }

    @Override
    public Stream<SheetLine> lines() throws IOException {
        Stream<CsvRecord> csv = CsvReader.builder()
                .fieldSeparator(separator)
                // Or a later row's opening quote would close a stray one, and "70"0 would pay 700.
                .acceptCharsAfterQuotes(false)
                .ofCsvRecord(new SequenceReader(TextFile.open(file, encoding), new StringReader("\n" + END)))
                .stream();
        Iterator<CsvRecord> records = csv.iterator();
        return Stream.generate(() -> next(records))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .onClose(csv::close);
    }

    private static Optional<SheetLine> next(Iterator<CsvRecord> records) {
        try {
            CsvRecord record = records.next();
            if (!record.getFields().getLast().endsWith(END) || records.hasNext()) {
                return Optional.of(SheetLine.of(record.getStartingLineNumber(), record.getFields(), List.of(), false));
            }
            if (!record.getFields().equals(List.of(END))) {
                throw new IllegalArgumentException(
                        "line " + record.getStartingLineNumber() + ": a quoted cell never ends");
            }
            return Optional.empty();
        } catch (CsvParseException e) {
            String line = String.valueOf(e.getMessage()).replaceFirst("^.*(line \\d+).*$|^.*$", "$1");
            throw new IllegalArgumentException(
                    (line.isEmpty() ? "line 1" : line) + ": a quoted cell goes on after its quote, or never ends", e);
        }
    }
}
