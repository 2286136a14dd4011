/** The certified blocks on this disk, their receipts, and the gaps in them. Start at {@link History}. */
package coop.tidewater.ledger.blocks;
