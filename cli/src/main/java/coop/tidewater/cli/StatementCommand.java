package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Reading;
import coop.tidewater.client.Statement;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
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
            "Each line is verified, but a node could leave one out."
        })
final class StatementCommand implements Task {
    @Mixin
    private Online online;

    @Parameters(paramLabel = "ACCOUNT", description = MemberCommands.ACCOUNT_HELP)
    private String name;

    @Option(names = "--after", paramLabel = "POSITION", description = "Only what came after this position.")
    private long after;

    /** Worked backward from the proved one: what the account held after the next line to be shown. */
    private long balance;

    @Override
    public void perform() throws IOException, InterruptedException {
        long account = online.home().wallet().account(name);
        try (Session session = online.open();
                var statement = new Statement(session.client(), account)) {
            Reading<Account> newest = session.read(new Query.OfAccount(account));
            balance = newest.value()
                    .orElseThrow(() -> new CommandException("there is no account " + AccountName.of(account)))
                    .balance();
            long first = Math.max(after, 0);
            say(List.of("position", "time", "from", "to", "change", "what", "result", "balance"));
            statement.read(
                    first,
                    newest.position(),
                    entry -> entry.lines()
                            .forEach(line -> sayLine(
                                    account, line, entry.receipt().block().header())));
            if (balance != 0) {
                String left = Long.toString(balance);
                say(List.of(Long.toString(first), "", "", "", left, "brought forward", "", left));
            }
        }
    }

    /** No cell begins with someone else's text, so none can be a spreadsheet's formula. */
    private void sayLine(long account, Statement.Line line, BlockHeader block) {
        Transaction transaction = line.transaction();
        long change = line.changeOf(account);
        say(List.of(
                Long.toString(line.position()),
                Words.time(block.timeMillis()),
                AccountName.of(transaction.actor().orElseThrow()),
                transaction
                        .credit()
                        .map(credit -> AccountName.of(credit.recipient()))
                        .orElse(""),
                Long.toString(change),
                Words.of(transaction),
                Words.of(line.outcome()),
                Long.toString(balance)));
        balance -= change;
        if (balance < 0) {
            throw new CommandException("the lines do not add up to the proved balance, so the node has left one out");
        }
    }

    private void say(List<String> cells) {
        var line = new StringWriter();
        CsvWriter.builder().autoFlush(true).build(line).writeRecord(cells);
        online.home().say(line.toString().strip());
    }
}
