package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.WholeFile;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.LedgerException;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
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

    boolean namesReceiptFile() {
        return receiptFile != null;
    }

    Online online() {
        return online;
    }

    /** The action is on disk before it is sent, so that whatever happens it can be sent again instead of done twice. */
    Outcome send(Session session, Action action) throws IOException {
        Home home = online.home();
        Path pending = home.wallet()
                .path()
                .resolve("pending")
                .resolve(action.id().toString().substring(0, 16) + ".action");
        WholeFile.write(pending, HexFormat.of().formatHex(action.bytes()) + "\n");
        Receipt receipt = await(session, action, pending);
        home.say(Words.of(action, receipt));
        Path file = Objects.requireNonNullElse(
                receiptFile, home.wallet().path().resolve("receipts").resolve(receipt.position() + ".receipt"));
        WholeFile.write(file, session.client().fileOf(action, receipt).bytes());
        Files.deleteIfExists(pending);
        home.say("The receipt is verified, and saved in " + file);
        if (!receipt.outcome().succeeded()) {
            throw new CommandException(receipt.outcome().verdict().reason());
        }
        return receipt.outcome();
    }

    private static Receipt await(Session session, Action action, Path pending) throws IOException {
        try {
            return session.client().submit(action).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof LedgerException failure
                    && !failure.code().isRefusal()) {
                throw new CommandException(
                        failure.getMessage()
                                + "\nDo not repeat the command: it might be done twice. This is always safe:\n"
                                + "  commons send " + pending,
                        failure);
            }
            Files.deleteIfExists(pending);
            throw e;
        }
    }
}
