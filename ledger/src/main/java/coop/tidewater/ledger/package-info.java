/**
 * Ordered events in; blocks, receipts and proofs out. Start at {@link Ledger} and {@link LedgerReader}.
 *
 * <pre>
 * execution/  turns rounds into blocks                rules/     what each action does
 * state/      the records                             tree/      hashes them
 * blocks/     certified blocks and their receipts     lines/     statements
 * history/    sealed periods, coded by shards/        archive/   history outside the nodes
 * genesis/    the state that a network starts from    snapshot/  the state for a node that starts again
 * store/      the database, which Storage and Checkpointer write
 * </pre>
 */
package coop.tidewater.ledger;
