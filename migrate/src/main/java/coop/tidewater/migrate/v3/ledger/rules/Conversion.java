package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.access.Months;
import coop.tidewater.migrate.v3.protocol.state.Salt;
import coop.tidewater.protocol.crypto.Hash;
import java.security.MessageDigest;

/**
 * Turns version 1's last state into version 2's, as the first block after it begins. It changes records as any rule does, so it is
 * certified, saved, replayed and audited with that block.
 */
public final class Conversion {
    private Conversion() {}

    public static boolean isDue(Records records) {
        return records.accounts().get(0).orElseThrow().salt().equals(Salt.NONE);
    }

    /** The first salts come from a secret that nobody knows who does not know all accounts. */
    public static void run(Records records, long timeMillis) {
        MessageDigest all = Hash.newDigest();
        var trees = new TreeConversion(records, Months.earliestAt(timeMillis));
        trees.fill(old -> all.update(old.bytes()));
        Hash secret = Hash.fromBytes(all.digest());
        trees.saltSpaces(secret);
        trees.price((number, account) -> account.withSalt(account.salt().stirredWith(secret, number)));
    }

    /** The first blocks still bear version 1's last time. No rent is owed for the months in which the network then stood still. */
    public static void goOn(Records records, long movedMillis, long timeMillis) {
        if (Months.earliestAt(timeMillis) > Months.earliestAt(movedMillis)) {
            new TreeConversion(records, Months.earliestAt(timeMillis)).dropArrears();
        }
    }
}
