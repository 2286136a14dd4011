package coop.tidewater.cli.sheet;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.dhatim.fastexcel.reader.Cell;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Row;
import org.jspecify.annotations.Nullable;

/** A worksheet. Its cells are their values, whatever format shows them, and hidden rows count as they do when it is saved as CSV. */
record XlsxGrid(ReadableWorkbook book, org.dhatim.fastexcel.reader.Sheet worksheet) implements Grid {
    private static final long MAX_UNPACKED_BYTES = 256L << 20;

    /** A spreadsheet keeps 15 digits, so it may have rounded a longer number. */
    static final int MAX_EXACT_DIGITS = 15;

    private static final Pattern LITERALS_IN_A_FORMAT = Pattern.compile("\"[^\"]*\"|\\[[^]]*]|[\\\\_*].");
    private static final Pattern DATE_IN_A_FORMAT = Pattern.compile("(?i)yy|mmm|m.?d|d.?m");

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

    static List<Grid> allOf(ReadableWorkbook book) {
        return book.getSheets()
                .<Grid>map(worksheet -> new XlsxGrid(book, worksheet))
                .toList();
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
        return new SheetLine(
                row.getRowNum(),
                row.stream().map(this::textOf).toList(),
                row.stream()
                        .filter(cell -> cell != null && cell.getValue() instanceof BigDecimal && !isDate(cell))
                        .map(Cell::getColumnIndex)
                        .collect(Collectors.toSet()));
    }

    private String textOf(@Nullable Cell cell) {
        if (cell == null || cell.getValue() == null) {
            return "";
        }
        if (!(cell.getValue() instanceof BigDecimal stored)) {
            return cell.getValue().toString();
        }
        BigDecimal number = BigDecimal.valueOf(stored.doubleValue()).stripTrailingZeros();
        if (isDate(cell)) {
            LocalDate dayZero = book.isDate1904() ? LocalDate.of(1904, 1, 1) : LocalDate.of(1899, 12, 30);
            return dayZero.plusDays(number.intValue()).toString();
        }
        return number.precision() - number.scale() > MAX_EXACT_DIGITS
                ? String.format(Locale.ROOT, "%e", number)
                : number.toPlainString();
    }

    private static boolean isDate(Cell cell) {
        String format = cell.getDataFormatString();
        Integer builtIn = cell.getDataFormatId();
        return format == null
                ? builtIn != null && builtIn >= 14 && builtIn <= 22
                : DATE_IN_A_FORMAT
                        .matcher(LITERALS_IN_A_FORMAT.matcher(format).replaceAll(""))
                        .find();
    }

    /** The library has no exception of its own for most kinds of damage. */
    private static IllegalArgumentException damaged(Exception cause) {
        return new IllegalArgumentException(
                "it cannot be read as an .xlsx workbook (" + cause.getMessage()
                        + "): save it again as .xlsx, or as CSV",
                cause);
    }
}
