package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;

/**
 * A rescue may have given up blocks that opened accounts, whose numbers live on in signed actions, sheets and address books. So a restart
 * gives the next numbers to closed accounts, which cannot be paid.
 */
public final class LostNumbers {
    /** Nobody knows how many were lost, and each is a record for ever. */
    public static final int ACCOUNTS = 1_000;

    private LostNumbers() {}

    static void retire(Records records) {
        if (records.isSince(Version.THIRD)) {
            int coop = records.accounts().get(0).orElseThrow().coop();
            for (int left = ACCOUNTS; left > 0; left--) {
                records.accounts()
                        .add(Account.member(PublicKey.nobodys(), coop, 0)
                                .closed()
                                .withFrozen(true));
            }
        }
    }
}
