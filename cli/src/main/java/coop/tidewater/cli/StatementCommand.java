package coop.tidewater.cli;

import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.Receipt;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "statement",
        description = {
            "Print as CSV what an account signed or was paid by, newest first.",
            "Each line is verified, but a node could leave one out. Credits that the operators issue are not listed."
        })
final class StatementCommand implements Task {
    @Mixin
    private Online online;

    @Parameters(paramLabel = "ACCOUNT", description = MemberCommands.ACCOUNT_HELP)
    private String name;

    @Option(names = "--after", paramLabel = "POSITION", description = "Only what came after this position.")
    private long after;

    @Override
    public void perform() throws IOException, InterruptedException {
        long account = online.home().wallet().account(name);
        try (Session session = online.open();
                var statement = new Statement(session.client(), account)) {
            session.find(new Query.OfAccount(account), "account " + AccountName.of(account));
            say(List.of("position", "time", "from", "to", "change", "what", "result"));
            statement.read(Math.max(after, 0), entry -> say(cellsOf(account, entry.action(), entry.receipt())));
        }
    }

    /** No cell begins with someone else's text, so none can be a spreadsheet's formula. */
    private static List<String> cellsOf(long account, Action action, Receipt receipt) {
        String recipient = "";
        long change = 0;
        if (action.operation() instanceof Operation.Transfer transfer) {
            recipient = AccountName.of(transfer.recipient());
            long moved = receipt.outcome().succeeded() ? transfer.amount() : 0;
            change = (transfer.recipient() == account ? moved : 0) - (action.signer() == account ? moved : 0);
        }
        return List.of(
                Long.toString(receipt.position()),
                Words.time(receipt.block().header().timeMillis()),
                AccountName.of(action.signer()),
                recipient,
                Long.toString(change),
                Words.of(action.operation()),
                Words.of(receipt.outcome()));
    }

    private void say(List<String> cells) {
        var line = new StringWriter();
        CsvWriter.builder().autoFlush(true).build(line).writeRecord(cells);
        online.home().say(line.toString().strip());
    }
}
