/** Builds and checks the state that a network starts from. Start at {@link Founding}. */
package coop.tidewater.ledger.genesis;
