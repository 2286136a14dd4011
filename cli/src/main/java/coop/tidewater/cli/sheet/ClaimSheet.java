package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Due;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Claims as a CSV file. */
public final class ClaimSheet {
    private ClaimSheet() {}

    public static void write(Path file, List<Due> dues, Unit unit, Optional<Map<Long, String>> names)
            throws IOException {
        if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".csv")) {
            throw new CommandException("claims are saved as CSV, so the file's name must end in .csv");
        }
        WholeFile.write(file, draft -> {
            try (Writer out = Files.newBufferedWriter(draft)) {
                write(out, dues, unit, names);
            }
        });
    }

    /** @param names of the debtors, for a last column */
    public static void write(Writer out, List<Due> dues, Unit unit, Optional<Map<Long, String>> names)
            throws IOException {
        CsvWriter csv = CsvWriter.builder().build(out);
        StatementFormat.writeRow(
                csv,
                names.map(_ -> "debtor's name").stream().toList(),
                "creditor",
                "debtor",
                "kind",
                "name",
                "day",
                "amount",
                "paid",
                "forgiven",
                "left",
                "consent",
                "month");
        for (Due due : dues) {
            Claim claim = due.claim();
            StatementFormat.writeRow(
                    csv,
                    names.map(known -> StatementFormat.inert(known.getOrDefault(due.debtor(), ""))).stream()
                            .toList(),
                    AccountName.inCell(due.creditor()),
                    due.debtor() == ClaimKey.ANYBODY ? "" : AccountName.inCell(due.debtor()),
                    due.key().kindName(),
                    StatementFormat.inert(claim.name()),
                    LocalDate.ofEpochDay(claim.day()).toString(),
                    unit.plain(claim.amount()),
                    unit.plain(claim.paid()),
                    unit.plain(claim.forgiven()),
                    unit.plain(claim.left()),
                    Words.of(claim.consent()),
                    due.key().isOfRent() ? Months.named(due.key().month()).toString() : "");
        }
        csv.flush();
    }
}
