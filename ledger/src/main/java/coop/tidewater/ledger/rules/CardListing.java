package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.state.CardGroup;
import coop.tidewater.protocol.state.StateTable;

/** Extends the table of cards over the accounts, a little in each block, so that no founding or upgrade pauses for ten million of them. */
record CardListing(Records records, StateSecret secret, VersionEnds ends) {
    private static final int MAX_GROUPS_PER_BLOCK = 64;

    void extend() {
        Records.Array<CardGroup> groups = records.table(StateTable.CARDS);
        long accountCount = records.accounts().count();
        long first = groups.count();
        long end = Math.min(first + MAX_GROUPS_PER_BLOCK, Math.ceilDiv(accountCount, CardGroup.ACCOUNTS));
        for (long group = first; group < end; group++) {
            groups.add(CardGroup.UNHASHED);
        }
        // Version 1 showed its state to anybody, and the move had nothing else to make the salts from.
        if (ends.firstMillis() >= 0) {
            for (long place = first * CardGroup.ACCOUNTS;
                    place < Math.min(accountCount, end * CardGroup.ACCOUNTS);
                    place++) {
                renewSalt(records.numbering().numberAt(place));
            }
        }
    }

    private void renewSalt(long number) {
        records.accounts()
                .change(
                        number,
                        account -> account.withSalt(account.salt().stirredWith(secret.mixedWith(Hash.ZERO), number)));
    }
}
