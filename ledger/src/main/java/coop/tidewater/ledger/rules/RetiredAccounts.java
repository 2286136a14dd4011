package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;

/**
 * Accounts' numbers live on in sheets and address books, from which new actions are signed. So a restart gives the next numbers, which
 * may have been those of accounts that the rescue has given up, to closed accounts that cannot be paid.
 */
public final class RetiredAccounts {
    /** Nobody knows how many were lost, and each is a record for ever. */
    public static final int COUNT = 1_000;

    private RetiredAccounts() {}

    static void add(Records records) {
        Records.Array<Account> accounts = records.accounts();
        int coop = accounts.get(0).orElseThrow().coop();
        for (int left = COUNT; left > 0; left--) {
            accounts.add(Account.member(PublicKey.nobodys(), coop, 0).closed().withFrozen(true));
        }
    }
}
