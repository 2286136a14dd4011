/**
 * Ordered events in; blocks, receipts and proofs out. Start at {@link Ledger} and {@link LedgerReader}. The co-ops' rules are in {@code rules}.
 *
 * <pre>
 * Applying     CheckedEvent, RoundActions, BlockMaker, BlockDraft, Applied; state/ holds the records, and tree/ hashes them
 * Receipts     Outcomes, Receipts, ReceiptIndex, ReceiptPages, History, Toll
 * Statements   lines/
 * The disk     Storage, Checkpointer, Checkpoint, Cadence, Pruner; store/ is the database
 * Beginning    Founding, FoundingCoops, FoundingPosts, StateHolder, LoadedState; snapshot/ for a node that begins again
 * Checking     Audit, DivergenceException
 * </pre>
 */
package coop.tidewater.ledger;
