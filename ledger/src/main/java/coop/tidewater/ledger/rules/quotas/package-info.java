/** What an action costs, and whether its signer, its co-op and its block have room for it. */
package coop.tidewater.ledger.rules.quotas;
