package coop.tidewater.cli.sheet;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.cli.user.CommandException;
import de.siegmar.fastcsv.writer.CsvWriter;
import coop.tidewater.client.Due;
import java.io.IOException;
import java.util.List;
import java.time.LocalDate;
import java.util.Locale;
import java.nio.file.Path;
import coop.tidewater.protocol.Unit;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.cli.user.Words;

/** Claims as a CSV file. */
public final class ClaimSheet {
    private ClaimSheet() {}

    public static void write(Path file, List<Due> dues, Unit unit) throws IOException {
        if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".csv")) {
            throw new CommandException("claims are saved as CSV, so the file's name must end in .csv");
        }
        WholeFile.write(file, draft -> {
            try (CsvWriter csv = CsvWriter.builder().build(draft)) {
                csv.writeRecord("creditor", "debtor", "kind", "name", "day", "amount", "paid", "forgiven", "left", "consent");
                for (Due due : dues) {
                    Claim claim = due.claim();
                    csv.writeRecord(
                            AccountName.inCell(due.creditor()),
                            due.debtor() == ClaimKey.ANYBODY ? "" : AccountName.inCell(due.debtor()),
                            due.key().kindName(),
                            StatementFormat.inert(claim.name()),
                            LocalDate.ofEpochDay(claim.day()).toString(),
                            unit.plain(claim.amount()),
                            unit.plain(claim.paid()),
                            unit.plain(claim.forgiven()),
                            unit.plain(claim.left()),
                            Words.of(claim.consent()));
                }
            }
        });
    }
}
