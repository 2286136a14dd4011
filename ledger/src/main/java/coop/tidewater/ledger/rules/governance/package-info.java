/** What the operators decide together, convictions, and the sealing of history. */
package coop.tidewater.ledger.rules.governance;
