package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.PendingFile;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.WholeFile;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.ActionClosedException;
import coop.tidewater.client.Fate;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of every command that sends an action. */
final class Sending {
    @Mixin
    private Online online;

    @Option(
            names = "--receipt",
            paramLabel = "FILE",
            description = "Where to save the receipt (default: under DIR/receipts).")
    private @Nullable Path receiptFile;

    /** Is shown a receipt before the member is. If it throws, the action stays on disk. */
    interface Check {
        void of(Action action, Receipt receipt) throws IOException;
    }

    boolean namesReceiptFile() {
        return receiptFile != null;
    }

    Online online() {
        return online;
    }

    /**
     * The action is on disk before it is sent, and stays there until its fate is proved. A refusal proves nothing: the node
     * may have passed the action on all the same.
     */
    Outcome send(Session session, Action action) throws IOException {
        return send(session, action, (_, _) -> {});
    }

    Outcome send(Session session, Action action, Check check) throws IOException {
        Outcome outcome = send(session, action, receiptFile, check);
        if (!outcome.succeeded()) {
            throw new CommandException(outcome.verdict().reason());
        }
        return outcome;
    }

    Outcome outcomeOf(Session session, Action action) throws IOException {
        return send(session, action, receiptFile, (_, _) -> {});
    }

    /** Gives whatever outcome the action has. */
    Outcome send(Session session, Action action, @Nullable Path namedFile, Check check) throws IOException {
        try (var pending = PendingFile.keep(online.home().wallet(), action)) {
            Receipt receipt = await(session, action, pending);
            check.of(action, receipt);
            keep(session, action, receipt, namedFile);
            pending.settle();
            return receipt.outcome();
        }
    }

    /** For another command's action. One that is done stays on disk: that command may still be repeated, and must not pay again. */
    void sendLeftBehind(Session session, Action action) throws IOException {
        try (var pending = PendingFile.keep(online.home().wallet(), action)) {
            Receipt receipt = await(session, action, pending);
            keep(session, action, receipt);
            if (!receipt.outcome().succeeded()) {
                pending.settle();
                throw new CommandException(receipt.outcome().verdict().reason());
            }
            online.home()
                    .warn("The command that signed it still takes it up when it is repeated."
                            + " If you mean to do the same once more, add --again " + receipt.position());
        }
    }

    void keep(Session session, Transaction transaction, Receipt receipt) throws IOException {
        keep(session, transaction, receipt, receiptFile);
    }

    private void keep(Session session, Transaction transaction, Receipt receipt, @Nullable Path namedFile)
            throws IOException {
        Home home = online.home();
        session.keepPosition();
        home.say(Words.of(transaction, receipt));
        Path file = Objects.requireNonNullElse(
                namedFile, home.wallet().path().resolve("receipts").resolve(receipt.position() + ".receipt"));
        WholeFile.write(file, session.client().fileOf(transaction, receipt).bytes());
        home.say("The receipt is verified, and saved in " + file);
    }

    static Receipt await(Session session, Action action, PendingFile pending) throws IOException {
        try {
            return session.client().submit(action).join();
        } catch (CompletionException e) {
            String advice = "It may still be done. Repeat the command, which sends this same action again, or use:\n"
                    + "  commons send " + pending.path();
            if (e.getCause() instanceof ActionClosedException closed) {
                if (closed.standing() == Standing.EXPIRED) {
                    pending.settle();
                    advice = "That is proved, so it is safe to repeat the command.";
                } else {
                    return recall(session, action, pending);
                }
            }
            throw new CommandException(Words.harmless(Words.explain(e)) + "\n" + advice, e);
        }
    }

    /** Its number is used, and no node has its receipt at hand. */
    private static Receipt recall(Session session, Action action, PendingFile pending) throws IOException {
        Fate fate;
        try {
            fate = Fate.of(session.client(), action);
        } catch (CompletionException e) {
            throw new CommandException(
                    "its number is already used, and nothing shows whether by this action: "
                            + Words.harmless(Words.explain(e))
                            + "\nDo not sign it anew. Ask again with:\n  commons outcome " + pending.path(),
                    e);
        }
        if (fate instanceof Fate.Applied(Receipt receipt)) {
            return receipt;
        }
        if (fate instanceof Fate.Open) {
            throw new CommandException(
                    "its number is already used, but the nodes that answered since lag. Repeat the command.");
        }
        pending.settle();
        throw new CommandException("its number is already used. " + Words.of(fate)
                + "\nThat is proved, so it is safe to repeat the command.");
    }
}
