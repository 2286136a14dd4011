package coop.tidewater.cli.options;

import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.HexFile;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.ReceiptFile;
import coop.tidewater.client.SealedReferences;
import coop.tidewater.client.outbox.Intention;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.OutboxFolder;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Transaction;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Receipt;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of every command that sends an action. */
public final class Sending {
    @Mixin
    private Online online;

    @Option(
            names = "--receipt",
            converter = OutputFile.OfReceipt.class,
            paramLabel = "FILE",
            description = "Where to save the receipt (default: under DIR/receipts).")
    private @Nullable Path receiptFile;

    boolean namesReceiptFile() {
        return receiptFile != null;
    }

    public Online online() {
        return online;
    }

    /** Sends an action that is named, so its receipt is the one that was asked for, whichever command came first. */
    public Outcome send(Session session, Action action) throws IOException {
        Sent sent = session.explaining(() -> session.outbox().send(action));
        keep(session, action, sent.receipt());
        // The repeat of a vote or the like, whose command failed, needs its file to see that it is done.
        if (Intention.isRemembered(action) || !sent.isEarlier()) {
            close(session.outbox(), sent);
        }
        return sent.receipt().outcome();
    }

    /** It does not throw: a job would repeat a payment that is done. */
    void close(Outbox outbox, Sent sent) {
        try {
            outbox.close(sent);
        } catch (IOException e) {
            online.home()
                    .warn("the action stays in " + outbox.folder().fileOf(sent.action()) + ": " + Words.explain(e));
        }
    }

    public static Action read(Path file) throws IOException {
        return HexFile.read(OutboxFolder.follow(file), "a signed action", Action::of);
    }

    public void keep(Session session, Transaction transaction, Receipt receipt) throws IOException {
        keep(session, transaction, receipt, receiptFile);
    }

    void keep(Session session, Transaction transaction, Receipt receipt, @Nullable Path namedFile) throws IOException {
        Home home = online.home();
        session.keepPosition();
        Optional<Opening> own = transaction instanceof Action action
                ? session.outbox().folder().openingOf(action.operation())
                : Optional.empty();
        ReceiptFile whole = session.client()
                .fileOf(
                        transaction,
                        receipt,
                        own.or(() -> SealedReferences.open(session.client(), transaction, receipt)));
        home.tell(Words.of(whole), json -> Facts.put(whole, json));
        Path file = namedFile != null
                ? namedFile
                : fileIn(home.wallet().path().resolve("receipts"), receipt.position(), transaction.id());
        WholeFile.publish(file, whole.bytes());
        home.tell("The receipt is verified, and saved in " + file, json -> json.put("file", file.toString()));
    }

    /** A rescue gives positions out again, and the receipt that it has undone may be the member's only proof of the loss. */
    public static Path fileIn(Path receipts, long position, Hash transaction) throws IOException {
        Path usual = receipts.resolve(position + ".receipt");
        return holdsAnother(usual, transaction)
                ? receipts.resolve(position + "-" + transaction.toString().substring(0, 16) + ".receipt")
                : usual;
    }

    private static boolean holdsAnother(Path file, Hash transaction) throws IOException {
        try {
            return !ReceiptFile.fromBytes(Files.readAllBytes(file))
                    .transaction()
                    .id()
                    .equals(transaction);
        } catch (NoSuchFileException | MalformedException noReceipt) {
            return false;
        }
    }
}
