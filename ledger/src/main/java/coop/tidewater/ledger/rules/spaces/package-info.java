/** Spaces, with their members, posts, records and polls. */
package coop.tidewater.ledger.rules.spaces;
