package coop.tidewater.ledger.rules;

import coop.tidewater.protocol.state.Account;

/** The account that an action acts for, as it was just before. */
record ActingAccount(long number, Account account) {}
