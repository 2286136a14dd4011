package coop.tidewater.cli;

import coop.tidewater.cli.sheet.ReceiptLog;
import coop.tidewater.cli.sheet.RunFolder;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.WholeFile;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "receipt",
        description = "Save the receipt of one row of a CSV file that was run, for 'commons verify'.")
final class ReceiptCommand implements Task {
    @Mixin
    private Online online;

    @Parameters(index = "0", paramLabel = "RUN", description = "The run's name, or its file if it was given none.")
    private String run;

    @Parameters(index = "1", paramLabel = "POSITION", description = "The row's position, from the run's results.")
    private long position;

    @Parameters(index = "2", paramLabel = "OUT", description = "Where to save the receipt.")
    private Path out;

    @Override
    public void perform() throws IOException {
        String name = Sheet.isNamedBy(run) ? String.valueOf(Path.of(run).getFileName()) : run;
        var found = new ArrayList<ReceiptLog.Entry>();
        ReceiptLog.read(RunFolder.of(online.home().wallet(), name).receiptsFile(), entry -> {
            if (entry.receipt().position() == position) {
                found.add(entry);
            }
        });
        if (found.isEmpty()) {
            throw new CommandException("the run \"" + name + "\" has no receipt for position " + position);
        }
        ReceiptLog.Entry entry = found.getFirst();
        try (Session session = online.open()) {
            // Any read brings the chain of rosters, which the file includes.
            session.client().readNewest(new Query.OfGovernance()).join();
            ReceiptFile file = session.client().fileOf(entry.action(), entry.receipt());
            file.verify(session.client().verifier().network());
            WholeFile.write(out, file.bytes());
        }
        online.home().say(Words.of(entry.action(), entry.receipt()) + "\nThe receipt is verified, and saved in " + out);
    }
}
