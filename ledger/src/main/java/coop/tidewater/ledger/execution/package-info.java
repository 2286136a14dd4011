/** Turns ordered rounds into blocks. Start at {@link BlockMaker}. */
package coop.tidewater.ledger.execution;
