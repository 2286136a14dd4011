/** The commands that check receipts and ledgers. */
package coop.tidewater.cli.audit;
