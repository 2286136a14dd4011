/**
 * Ordered events in; blocks, receipts and proofs out. Start at {@link Ledger}. The co-ops' rules are in {@code rules}.
 *
 * <pre>
 * Applying     CheckedEvent, BlockMaker, LoadedState, Applied, Affiliation; state/ holds the records, and tree/ hashes them
 * Receipts     Outcomes, Receipts, ReceiptIndex, ReceiptPages, History, Toll
 * Statements   lines/
 * The disk     Storage, Checkpointer, Checkpoint, Cadence, Pruner; store/ is the database
 * Beginning    Founding, FoundingCoops, FoundingPosts; snapshot/ for a node that begins again
 * Checking     Audit, DivergenceException
 * </pre>
 */
package coop.tidewater.ledger;
