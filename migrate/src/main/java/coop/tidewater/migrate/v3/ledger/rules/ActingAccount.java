package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.state.Account;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;

/** The account that an action acts for, as it was just before, and the key that signed. */
record ActingAccount(long number, Account account, PublicKey key, Hash actionId) {}
