package coop.tidewater.cli.sheet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.xml.stream.XMLStreamException;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.dhatim.fastexcel.reader.SheetVisibility;
import org.jspecify.annotations.Nullable;

/** A worksheet that is not hidden. */
final class XlsxGrid implements Grid {
    private static final long MAX_UNPACKED_BYTES = 256L << 20;

    private final Path file;
    private final ReadableWorkbook book;
    private final org.dhatim.fastexcel.reader.Sheet worksheet;
    private final XlsxFormats formats;
    private @Nullable XlsxLayout layout;

    private XlsxGrid(
            Path file, ReadableWorkbook book, org.dhatim.fastexcel.reader.Sheet worksheet, XlsxFormats formats) {
        this.formats = formats;
        this.file = file;
        this.book = book;
        this.worksheet = worksheet;
    }

    static ReadableWorkbook open(Path file) throws IOException {
        try (var zip = new ZipFile(file.toFile())) {
            if (zip.stream().mapToDouble(ZipEntry::getSize).sum() > MAX_UNPACKED_BYTES) {
                throw new IOException("it unpacks to over " + (MAX_UNPACKED_BYTES >> 20) + " MB");
            }
            return new ReadableWorkbook(file.toFile(), new ReadingOptions(true, true));
        } catch (IOException | RuntimeException e) {
            throw damaged(e);
        }
    }

    static List<XlsxGrid> allOf(Path file, ReadableWorkbook book) {
        XlsxFormats formats;
        try {
            formats = new XlsxFormats(file);
        } catch (IOException | XMLStreamException | RuntimeException e) {
            throw damaged(e);
        }
        return book.getSheets()
                .filter(worksheet -> worksheet.getVisibility() == SheetVisibility.VISIBLE)
                .map(worksheet -> new XlsxGrid(file, book, worksheet, formats))
                .toList();
    }

    String name() {
        return worksheet.getName();
    }

    /** Whether it was on the screen when the file was saved. */
    boolean isOpen() {
        return book.getActiveSheet().filter(worksheet::equals).isPresent();
    }

    /** It takes another pass over the worksheet, so it is made only when it is needed. */
    XlsxLayout layout() {
        try {
            layout = layout == null ? new XlsxLayout(file, worksheet.getId(), formats) : layout;
            return layout;
        } catch (IOException | XMLStreamException | RuntimeException e) {
            throw damaged(e);
        }
    }

    @Override
    public Stream<SheetLine> lines() {
        try {
            Stream<Row> all = worksheet.openStream();
            Iterator<Row> rows = all.iterator();
            return Stream.generate(() -> next(rows))
                    .takeWhile(Optional::isPresent)
                    .map(Optional::orElseThrow)
                    .onClose(all::close);
        } catch (IOException | RuntimeException e) {
            throw damaged(e);
        }
    }

    private Optional<SheetLine> next(Iterator<Row> rows) {
        try {
            return rows.hasNext() ? Optional.of(lineOf(rows.next())) : Optional.empty();
        } catch (RuntimeException e) {
            throw damaged(e);
        }
    }

    private SheetLine lineOf(Row row) {
        LocalDate dayZero = book.isDate1904() ? LocalDate.of(1904, 1, 1) : LocalDate.of(1899, 12, 30);
        List<XlsxCell> cells = row.stream()
                .map(cell -> XlsxCell.of(cell, formats, dayZero, this::layout))
                .toList();
        return SheetLine.of(row.getRowNum(), cells.stream().map(XlsxCell::text).toList(), cells, row.isHidden());
    }

    /** The library has no exception of its own for most kinds of damage. */
    private static IllegalArgumentException damaged(Exception cause) {
        return new IllegalArgumentException(
                "it cannot be read as an .xlsx workbook (" + cause.getMessage()
                        + "): save it again as .xlsx, or as CSV",
                cause);
    }
}
