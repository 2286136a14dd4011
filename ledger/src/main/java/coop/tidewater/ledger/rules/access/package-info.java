/** Who may act for an account, and how that changes. */
package coop.tidewater.ledger.rules.access;
