package coop.tidewater.cli.audit;

import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.OutputFile;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.sheet.ReceiptLog;
import coop.tidewater.cli.sheet.RunFolder;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.Payment;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "receipt",
        description = "Save the receipt of one row of a CSV file that was run, for 'commons verify'.")
public final class ReceiptCommand implements Task {
    @Mixin
    private Online online;

    @Parameters(index = "0", paramLabel = "RUN", description = "The run's name, or its file if it was given none.")
    private String run;

    @Parameters(index = "1", paramLabel = "POSITION", description = "The row's position, from the run's results.")
    private long position;

    @Parameters(
            index = "2",
            paramLabel = "OUT",
            converter = OutputFile.OfReceipt.class,
            description = "Where to save the receipt.")
    private Path out;

    @Override
    public void perform() throws IOException {
        String name = Sheet.isNamedBy(run) ? String.valueOf(Path.of(run).getFileName()) : run;
        List<RunFolder> folders = RunFolder.of(online.home().wallet(), name).namesakes();
        try (Session session = online.open()) {
            LedgerClient client = session.client();
            // Any read brings the chain of rosters, which the file includes.
            client.readNewest(new Query.OfGovernance()).join();
            for (RunFolder folder : folders) {
                folder.forgetGivenUp(client);
            }
            Optional<ReceiptFile> ofRow = paymentIn(folders, session.unit()).flatMap(payment -> fetch(client, payment));
            ReceiptFile file = ofRow.isPresent() ? ofRow.get() : fromLog(client, folders);
            file.verify(client.verifier().network());
            WholeFile.publish(out, file.bytes());
            online.home()
                    .tell(
                            Words.of(file.transaction(), file.receipt(), session.unit())
                                    + "\nThe receipt is verified, and saved in " + out,
                            json -> Facts.put(file, json.put("file", out.toString())));
        }
    }

    private Optional<Payment> paymentIn(List<RunFolder> folders, Unit unit) throws IOException {
        for (RunFolder folder : folders) {
            Optional<Payment> payment = folder.paymentAt(position, unit);
            if (payment.isPresent()) {
                return payment;
            }
        }
        return Optional.empty();
    }

    /** A run that version 1 began is in the ledger without the sheet's references. */
    private Optional<ReceiptFile> fetch(LedgerClient client, Payment row) {
        return client.entryAt(position)
                .handle((entry, _) -> Optional.ofNullable(entry))
                .join()
                .filter(entry -> entry.transaction() instanceof Payment paid
                        && paid.payer() == row.payer()
                        && PaymentName.same(paid.run(), row.run())
                        && paid.row() == row.row()
                        && paid.recipient() == row.recipient()
                        && paid.amount() == row.amount())
                .map(entry -> client.fileOf(entry.transaction(), entry.receipt()));
    }

    /** For a payment whose own receipt no node gives, this is its batch's, which proves it too. */
    private ReceiptFile fromLog(LedgerClient client, List<RunFolder> folders) throws IOException {
        var found = new ArrayList<ReceiptLog.Entry>();
        for (RunFolder folder : folders) {
            ReceiptLog.read(folder.receiptsFile(), entry -> {
                long place = position - entry.receipt().position();
                if (place >= 0 && place <= entry.action().operation().payments()) {
                    found.add(entry);
                }
            });
        }
        if (found.isEmpty()) {
            throw new CommandException("the run \"" + run + "\" has no receipt for position " + position);
        }
        return client.fileOf(found.getFirst().action(), found.getFirst().receipt());
    }
}
