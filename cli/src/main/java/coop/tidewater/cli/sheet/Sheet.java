package coop.tidewater.cli.sheet;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A CSV file in which each row asks for one operation. Its first line names the columns; any others are for people. */
public record Sheet(Path file, List<Row> rows) {
    private static final int MAX_COMPLAINTS = 20;
    /** Spreadsheets write a semicolon where the comma is the decimal mark, and a tab in their "Unicode text". */
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t');

    record Row(long line, Operation operation) {}

    private record Complaint(long line, String problem) {}

    public static boolean isNamedBy(String argument) {
        return argument.toLowerCase(Locale.ROOT).endsWith(".csv");
    }

    public static Sheet ofPayments(Path file) throws IOException {
        return read(
                file,
                List.of("account", "credits"),
                cells -> new Operation.Transfer(AccountName.parse(cells.get(0)), credits(cells.get(1))));
    }

    public static Sheet ofEnrolments(Path file) throws IOException {
        var seen = new HashSet<PublicKey>();
        return read(file, List.of("code"), cells -> {
            NewKey key = NewKey.fromCode(cells.getFirst());
            require(key.isForEnrolment(), "the code is not for a new account");
            require(seen.add(key.key()), "an earlier row has the same key");
            return new Operation.Enrol(key);
        });
    }

    private static long credits(String text) {
        if (!text.matches("\\d{1,18}")) {
            throw new IllegalArgumentException("'" + text + "' is not a whole number of credits");
        }
        return Long.parseLong(text);
    }

    /** @param parse is given a row's cells in the order of {@code columns} */
    private static Sheet read(Path file, List<String> columns, Function<List<String>, Operation> parse)
            throws IOException {
        var sheet = new Sheet(file, new ArrayList<>());
        var complaints = new ArrayList<Complaint>();
        try (CsvReader<CsvRecord> csv = open(file, separatorOf(file, columns))) {
            Iterator<CsvRecord> records = csv.stream().filter(Sheet::hasContent).iterator();
            List<String> header = sheet.header(records, columns);
            while (records.hasNext() && complaints.size() < MAX_COMPLAINTS) {
                CsvRecord record = records.next();
                try {
                    sheet.rows.add(
                            new Row(record.getStartingLineNumber(), parse.apply(cells(record, header, columns))));
                } catch (IllegalArgumentException | MalformedException e) {
                    complaints.add(new Complaint(record.getStartingLineNumber(), String.valueOf(e.getMessage())));
                }
            }
        } catch (CsvParseException e) {
            throw new CommandException(file + " is not CSV: " + e.getMessage(), e);
        }
        sheet.refuseFor(complaints);
        if (sheet.rows.isEmpty()) {
            throw new CommandException(file + " has no rows");
        }
        return sheet;
    }

    private static CsvReader<CsvRecord> open(Path file, char separator) throws IOException {
        return CsvReader.builder()
                .detectBomHeader(true)
                .fieldSeparator(separator)
                .ofCsvRecord(file);
    }

    /** The one by which the first line names the columns. It then holds for the whole file, so no row is read in another way. */
    private static char separatorOf(Path file, List<String> columns) throws IOException {
        for (char separator : SEPARATORS) {
            try (CsvReader<CsvRecord> csv = open(file, separator)) {
                if (csv.stream()
                        .filter(Sheet::hasContent)
                        .limit(1)
                        .anyMatch(first -> namesIn(first.getFields()).containsAll(columns))) {
                    return separator;
                }
            } catch (CsvParseException notByThisOne) {
                // Quoted names, with another separator between them.
            }
        }
        return SEPARATORS.getFirst();
    }

    /** A spreadsheet writes a row of separators for each row that was once used. */
    private static boolean hasContent(CsvRecord record) {
        return !record.getFields().stream().allMatch(String::isBlank);
    }

    private static List<String> namesIn(List<String> firstLine) {
        return firstLine.stream()
                .map(name -> name.strip().toLowerCase(Locale.ROOT))
                .toList();
    }

    private List<String> header(Iterator<CsvRecord> records, List<String> columns) {
        List<String> written = records.hasNext() ? records.next().getFields() : List.of();
        List<String> header = namesIn(written);
        if (!columns.stream().allMatch(column -> Collections.frequency(header, column) == 1) || spansLines(written)) {
            refuseFor(List.of(
                    new Complaint(1, "it must name the columns, as in: " + String.join(",", columns) + ",note")));
        }
        return header;
    }

    private static List<String> cells(CsvRecord record, List<String> header, List<String> columns) {
        require(!spansLines(record.getFields()), "a quoted cell does not end on its line");
        // Otherwise 1,000 without quotes would pay 1.
        require(record.getFieldCount() == header.size(), "it does not have as many cells as the first line");
        return columns.stream()
                .map(column -> record.getField(header.indexOf(column)).strip())
                .toList();
    }

    /** A stray quote would swallow the rows after it. */
    private static boolean spansLines(List<String> cells) {
        return cells.stream().anyMatch(cell -> cell.contains("\n") || cell.contains("\r"));
    }

    /** Throws, unless there are none. */
    private void refuseFor(List<Complaint> complaints) {
        if (!complaints.isEmpty()) {
            throw new CommandException(complaints.stream()
                    .map(complaint -> "  line " + complaint.line() + ": " + Words.harmless(complaint.problem()))
                    .collect(Collectors.joining(
                            "\n",
                            "nothing was sent, because of " + file + ":\n",
                            complaints.size() < MAX_COMPLAINTS ? "" : "\n  and maybe more")));
        }
    }

    public boolean isOfPayments() {
        return rows.getFirst().operation() instanceof Operation.Transfer;
    }

    Hash fingerprint() {
        return Hash.of(new Encoder().list(rows, (row, out) -> row.operation().encode(out)));
    }
}
