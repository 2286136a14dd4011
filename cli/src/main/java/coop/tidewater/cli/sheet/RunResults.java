package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Receipt;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What has come of each row of a {@link Sheet} so far. */
final class RunResults {
    private sealed interface Result {}

    private record Receipted(long position, Outcome outcome) implements Result {}

    /** The ledger shows it paid, but no node keeps its receipt any more. */
    private record PaidLongAgo(Outcome outcome) implements Result {}

    /** Its key had an account before this run. */
    private record EnrolledBefore(long account) implements Result {}

    private record Closed(Standing standing) implements Result {}

    private final Sheet sheet;
    private final Result[] results;
    private final BitSet answered = new BitSet();
    private final BitSet done = new BitSet();

    RunResults(Sheet sheet) {
        this.sheet = sheet;
        this.results = new Result[sheet.rows().size()];
    }

    void enrolledBefore(int row, long account) {
        results[row] = new EnrolledBefore(account);
        answered.set(row);
        done.set(row);
    }

    void receipted(int row, Receipt receipt) {
        if (receipt.outcome().verdict() == Verdict.ALREADY_ENROLLED) {
            enrolledBefore(row, receipt.outcome().created().orElseThrow());
            return;
        }
        results[row] = new Receipted(receipt.position(), receipt.outcome());
        answered.set(row);
        done.set(row, receipt.outcome().succeeded());
    }

    void paid(int row, OptionalLong position) {
        results[row] = position.isPresent()
                ? new Receipted(position.getAsLong(), Outcome.DONE)
                : new PaidLongAgo(Outcome.DONE);
        answered.set(row);
        done.set(row);
    }

    /** For a row of a batch that is {@linkplain #paid paid}. */
    void skipped(int row, Verdict verdict) {
        Outcome outcome = Outcome.of(verdict);
        results[row] = results[row] instanceof Receipted known
                ? new Receipted(known.position(), outcome)
                : new PaidLongAgo(outcome);
    }

    void closed(int row, Standing standing) {
        results[row] = new Closed(standing);
        answered.set(row);
    }

    /** Those whose numbers are used, by actions of which nothing is known. */
    List<Integer> unknownRows() {
        return IntStream.range(0, results.length)
                .filter(row -> results[row] instanceof Closed(Standing standing) && standing != Standing.EXPIRED)
                .boxed()
                .toList();
    }

    void reopen(int row) {
        answered.clear(row);
    }

    /** The number of rows, if there is none. */
    int nextUnanswered(int fromRow) {
        return answered.nextClearBit(fromRow);
    }

    boolean areAllDone() {
        return done.cardinality() == results.length;
    }

    String summary() {
        int notDone = answered.cardinality() - done.cardinality();
        long before =
                Stream.of(results).filter(EnrolledBefore.class::isInstance).count();
        return String.format(Locale.ROOT, "%,d of %,d rows done", done.cardinality(), results.length)
                + (before == 0 ? "" : String.format(Locale.ROOT, " (%,d had an account already)", before))
                + (notDone == 0 ? "" : String.format(Locale.ROOT, ", and %,d not", notDone));
    }

    void write(Path file) throws IOException {
        var text = new StringWriter();
        try (CsvWriter csv = CsvWriter.builder().build(text)) {
            csv.writeRecord("line", "account", "credits", "key", "position", "result", "reference");
            for (int row = 0; row < results.length; row++) {
                csv.writeRecord(cellsOf(sheet.rows().get(row), results[row]));
            }
        }
        WholeFile.write(file, text.toString());
    }

    static Optional<Payment> paymentAt(long position, Unit unit, Path file, long payer, String run) throws IOException {
        try (CsvReader<NamedCsvRecord> csv = CsvReader.builder().ofNamedCsvRecord(file)) {
            return csv.stream()
                    .filter(row -> row.getField("position").equals(Long.toString(position))
                            && !row.getField("credits").isEmpty())
                    .map(row -> new Payment(
                            payer,
                            run,
                            (int) row.getStartingLineNumber() - 2,
                            AccountName.parse(row.getField("account")),
                            unit.parse(row.getField("credits")),
                            row.findField("reference").orElse("").replaceAll("(^|;)'(?=[ \"]*[=+\\-@])", "$1")))
                    .findFirst();
        }
    }

    private List<String> cellsOf(Sheet.Row row, Result result) {
        var cells = new ArrayList<>(List.of(Long.toString(row.line())));
        cells.addAll(
                switch (row.operation()) {
                    case Operation.Transfer transfer ->
                        List.of(
                                AccountName.inCell(transfer.recipient()),
                                sheet.unit().plain(transfer.amount()),
                                "");
                    case Operation.Enrol enrol ->
                        List.of(createdAccount(result), "", enrol.newKey().key().toString());
                    default -> throw new IllegalArgumentException("a sheet holds only payments and enrolments");
                });
        cells.addAll(
                switch (result) {
                    case Receipted(long position, Outcome outcome) ->
                        List.of(Long.toString(position), Words.ofRow(outcome));
                    case EnrolledBefore _ -> List.of("", "done before");
                    case PaidLongAgo(Outcome outcome) -> List.of("", Words.ofRow(outcome));
                    case Closed(Standing standing)
                    when standing == Standing.EXPIRED -> List.of("", "NOT done, because the run has expired");
                    case Closed _ ->
                        List.of(
                                "",
                                "UNKNOWN: its number is used, by this row or by another run of these rows; repeat the command, or ask the member");
                });
        cells.add(
                row.operation() instanceof Operation.Transfer transfer
                        ? StatementFormat.inert(transfer.reference())
                        : "");
        return cells;
    }

    private static String createdAccount(Result result) {
        if (result instanceof EnrolledBefore(long account)) {
            return AccountName.inCell(account);
        }
        return result instanceof Receipted receipted
                        && receipted.outcome().created().isPresent()
                ? AccountName.inCell(receipted.outcome().created().getAsLong())
                : "";
    }
}
