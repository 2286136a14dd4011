package coop.tidewater.cli.sheet;

import coop.tidewater.cli.user.WholeFile;
import coop.tidewater.client.AccountName;
import coop.tidewater.node.config.Settings;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Fixes the number that each row of a {@link Sheet} is signed with. It is on disk before any row is sent, and the ledger
 * lets a number be used once, so no row can be done twice, whatever else is lost. Signing is deterministic, so a row that
 * is sent again is the same action, and gets the same receipt.
 *
 * @param expiryMillis also makes the actions differ from those of any earlier run
 */
record RunPlan(Hash network, long account, Hash sheet, long highestNumber, long expiryMillis) {
    static final Duration LIFETIME = Duration.ofDays(30);

    /** Downward: once the first row is applied, anything else that signs for the account starts above the whole run. */
    long numberOf(int row) {
        return highestNumber - row;
    }

    Action sign(int row, Operation operation, SigningKey key) {
        return Action.sign(network, account, key, numberOf(row), expiryMillis, operation);
    }

    boolean made(Action action, int row) {
        return action.number() == numberOf(row) && action.expiryMillis() == expiryMillis;
    }

    static RunPlan read(Path file) {
        var settings = new Settings(file);
        return new RunPlan(
                settings.required("network", Hash::fromHex),
                settings.required("account", AccountName::parse),
                settings.required("sheet", Hash::fromHex),
                settings.required("highest-number", Long::parseLong),
                settings.required("expiry-millis", Long::parseLong));
    }

    void write(Path file) throws IOException {
        WholeFile.write(file, """
                # This is what keeps a row from being done twice. Do not delete it.
                network = %s
                account = %s
                sheet = %s
                highest-number = %s
                expiry-millis = %s
                """.formatted(network, AccountName.of(account), sheet, highestNumber, expiryMillis));
    }
}
