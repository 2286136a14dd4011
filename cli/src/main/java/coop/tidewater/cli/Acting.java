package coop.tidewater.cli;

import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.sheet.SheetRun;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of every command that signs an action. */
final class Acting {
    @Mixin
    private Sending sending;

    @Option(names = "--as", required = true, paramLabel = "KEY", description = "The name of the key that signs.")
    private String signer;

    @Option(names = "--sign-only", description = "Print the signed action in hexadecimal instead of sending it.")
    private boolean signOnly;

    Wallet wallet() {
        return sending.online().home().wallet();
    }

    long signersAccount() {
        return wallet().account(signer);
    }

    /** Empty if the action was only signed. It throws unless the action was done. */
    Optional<Outcome> perform(Operation operation) throws IOException {
        return perform(_ -> operation);
    }

    /** For an operation that depends on what the ledger holds. */
    Optional<Outcome> perform(Function<Session, Operation> operation) throws IOException {
        Wallet.Key key = wallet().key(signer);
        try (Session session = sending.online().open()) {
            Action action = session.sign(key, operation.apply(session));
            if (signOnly) {
                sending.online().home().say(HexFormat.of().formatHex(action.bytes()));
                return Optional.empty();
            }
            return Optional.of(sending.send(session, action));
        }
    }

    /** @param asWell the user's word that the sheet is not an earlier one over again */
    void perform(Sheet sheet, boolean asWell) throws IOException, InterruptedException {
        if (signOnly || sending.namesReceiptFile()) {
            throw new CommandException("--sign-only and --receipt are for a single action, not a file");
        }
        Wallet.Key key = wallet().key(signer);
        try (Session session = sending.online().open()) {
            new SheetRun(sending.online().home(), session, key, sheet).perform(asWell);
        }
    }

    /** Opens an account for a key; if that key is in the wallet, it learns its account. */
    void openAccount(String key, Function<NewKey, Operation> operation) throws IOException {
        NewKey newKey = wallet().newKeyFrom(key, NewKey::forEnrolment);
        if (!newKey.isForEnrolment()) {
            throw new CommandException(
                    "that code is not for a new account; its owner gets one with 'commons key code'");
        }
        Optional<Outcome> outcome = perform(operation.apply(newKey));
        if (outcome.isPresent() && wallet().hasKey(key)) {
            wallet().link(wallet().key(key), outcome.get().created().orElseThrow());
        }
    }
}
