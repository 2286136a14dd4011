package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Sending;
import coop.tidewater.cli.options.Task;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Fate;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "outcome",
        description =
                "Find out what became of a signed action, or what a position holds, however long ago, and save the receipt.")
public final class OutcomeCommand implements Task {
    @Mixin
    private Sending sending;

    @Parameters(
            paramLabel = "FILE|POSITION",
            description = "The action in hexadecimal, which is not sent; or a position from a statement.")
    private String what;

    @Override
    public void perform() throws IOException {
        try (Session session = sending.online().open()) {
            if (what.matches("[0-9]{1,18}")) {
                Response.Entry entry = session.entryAt(Long.parseLong(what));
                sending.keep(session, entry.transaction(), entry.receipt());
                return;
            }
            Action action = Sending.read(Path.of(what));
            if (!action.verifies(session.client().verifier().network())) {
                throw new CommandException("the action in " + what + " is not signed for this network");
            }
            Fate fate = Fate.of(session.client(), action);
            sending.online().home().tell(json -> Facts.put(fate, json));
            if (fate instanceof Fate.Applied(Receipt receipt)) {
                sending.keep(session, action, receipt);
            } else {
                sending.online().home().say(Words.of(fate, session.unit()));
            }
        }
    }
}
