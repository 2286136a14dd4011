package coop.tidewater.cli.options;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.UnprovedException;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the steps of every command that checks a file without asking any node. */
public final class Offline {
    @Mixin
    private Home home;

    @Option(names = "--network", paramLabel = "HASH", description = "The genesis hash to trust (default: that of DIR).")
    private @Nullable String network;

    public Home home() {
        return home;
    }

    public Hash trusted() throws IOException {
        return network == null ? home.wallet().network().id() : Hash.fromHex(network);
    }

    public interface Verification {
        /** Says what the bytes prove in that network, or throws. */
        String apply(byte[] bytes, Hash network) throws IOException;
    }

    public void check(Path file, String what, Verification verify) throws IOException {
        check(file, Files.readAllBytes(file), what, verify);
    }

    public void check(Path file, byte[] contents, String what, Verification verify) throws IOException {
        Hash trusted = trusted();
        try {
            home.say("Valid. " + verify.apply(contents, trusted));
            home.tell(json -> json.put("valid", true));
        } catch (MalformedException | UnprovedException e) {
            throw new CommandException(file + " is NOT valid as " + what + ": " + e.getMessage(), e);
        }
    }
}
