package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.state.Account;

/** The account that an action acts for, as it was just before, and the key that signed. */
public record ActingAccount(long number, Account account, PublicKey key, Hash actionId) {}
