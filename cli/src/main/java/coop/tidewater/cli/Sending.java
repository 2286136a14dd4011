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
import java.util.Optional;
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

    boolean namesReceiptFile() {
        return receiptFile != null;
    }

    Online online() {
        return online;
    }

    /** Sends an action that is named, so its receipt is the one that was asked for, whichever command came first. */
    Outcome send(Session session, Action action) throws IOException {
        boolean isAnothers = new PendingFile(online.home().wallet(), action).isKept();
        var pending = PendingFile.keep(online.home().wallet(), action);
        Receipt receipt = receiptOf(session, pending);
        keep(session, action, receipt);
        // The repeat of a vote or the like, whose command failed, needs its file to see that it is done.
        if (EqualActions.addsUp(action.operation()) || !isAnothers) {
            EqualActions.close(online.home(), new PendingFile.Receipted(pending, receipt));
        }
        return receipt.outcome();
    }

    void keep(Session session, Transaction transaction, Receipt receipt) throws IOException {
        keep(session, transaction, receipt, receiptFile);
    }

    void keep(Session session, Transaction transaction, Receipt receipt, @Nullable Path namedFile) throws IOException {
        Home home = online.home();
        session.keepPosition();
        home.say(Words.of(transaction, receipt));
        Path file = Objects.requireNonNullElse(
                namedFile, home.wallet().path().resolve("receipts").resolve(receipt.position() + ".receipt"));
        WholeFile.publish(file, session.client().fileOf(transaction, receipt).bytes());
        home.say("The receipt is verified, and saved in " + file);
    }

    /** Gives whatever outcome the action has. */
    static Receipt receiptOf(Session session, PendingFile pending) throws IOException {
        Fate fate = await(session, pending);
        if (fate instanceof Fate.Applied(Receipt receipt)) {
            return receipt;
        }
        pending.close(Optional.empty());
        throw new CommandException("it can no longer take a position. " + Words.of(fate)
                + "\nThat is proved, so it is safe to repeat the command.");
    }

    /** For one that is probably closed, or whose key may be gone: a node only refuses that, which proves nothing. */
    static Fate lookOrAwait(Session session, PendingFile pending) {
        Fate fate = Fate.of(session.client(), pending.action());
        return fate instanceof Fate.Open ? await(session, pending) : fate;
    }

    /** It throws unless the fate is final. A refusal proves nothing: the node may have passed the action on all the same. */
    static Fate await(Session session, PendingFile pending) {
        try {
            return new Fate.Applied(session.client().submit(pending.action()).join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof ActionClosedException closed) {
                return closed.standing() == Standing.EXPIRED ? new Fate.Lapsed() : recall(session, pending);
            }
            throw new CommandException(
                    Words.harmless(Words.explain(e)) + "\nIt may still be done. To finish it, and get its receipt:\n"
                            + "  commons send " + pending.path()
                            + (EqualActions.isSignedAnew(pending.action().operation())
                                    ? "\nRepeating the command may ask for it anew, even if somebody has undone it since."
                                    : "\nRepeating the command is safe too: it sends this same action again."),
                    e);
        }
    }

    /** Its number is used, and no node has its receipt at hand. */
    private static Fate recall(Session session, PendingFile pending) {
        Fate fate;
        try {
            fate = Fate.of(session.client(), pending.action());
        } catch (CompletionException e) {
            throw new CommandException(
                    "its number is already used, and nothing shows whether by this action: "
                            + Words.harmless(Words.explain(e))
                            + "\nDo not sign it anew. Ask again with:\n  commons outcome " + pending.path(),
                    e);
        }
        if (fate instanceof Fate.Open) {
            throw new CommandException(
                    "its number is already used, but the nodes that answered since lag. Repeat the command.");
        }
        return fate;
    }
}
