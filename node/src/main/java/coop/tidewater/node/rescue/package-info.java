/**
 * Restarts a network that has lost a third of its disks. docs/OPERATING.md has the steps, and {@link Rescue} takes
 * them. The nodes are stopped meanwhile, and the replica plays no part.
 *
 * <p><b>The rules.</b> An offer holds a node's changes of roster, its last certified blocks, its event log and a random
 * salt. All of it is checked, so a Byzantine node can only leave things out. A plan names the offer of every
 * participant. A node endorses one plan for each of its offers, after working out the blocks from the plan alone and
 * seeing that neither its own disk nor any other offer leads further. The plan's time must be after the offer's, and
 * after that of every other restart of the epoch that the node has endorsed. Each node tells the planner the later of the two.
 * A node locks once
 * every participant has endorsed, and more of them have worked the plan out than can be Byzantine. It signs once every
 * participant has locked.
 *
 * <p><b>No receipt is lost.</b> Each honest signer of a block first synced the events that decided it, and trims them
 * only once its ledger holds the block. A countersigner may lack blocks below, but only certified ones. So take the first
 * block that a plan would lose, at or below a certified one. If the honest disks that take part are more than a third, one
 * has its events, and no honest node signs without that node's endorsement. If its ledger reaches the plan's blocks, it
 * works out one more, and refuses. If not, it insists that the plan holds its events, and then an honest node that has the
 * state refuses. More events never decide less, nor a round differently, so the plan's blocks are the very ones that were
 * certified. No running node countersigns a restart.
 *
 * <p><b>Neither the planner nor the folder is trusted.</b> An endorsement covers its signer's own salt, so none from a
 * drill or an earlier rescue will do. But no file can show how far the network had come: to a node that missed a change
 * of roster, a folder that hides it looks as if there had been none. That is why the operators must name the epoch, and
 * the seats that are left out.
 *
 * <p><b>There is one history afterwards.</b> Before it locks, a node writes beside its key that it holds no seat in any
 * earlier epoch, and before it signs, that it signs no other restart. So neither the old epoch nor a second rescue
 * finds a supermajority, unless a third lie or lose that file. In that case a second rescue can give up the first.
 *
 * <p><b>No two restarts are alike.</b> A restart's nonce is the hash of its first plan's offers, so two rescues from
 * one backup begin different epochs. A locked node plans again with the old nonce, and a Byzantine one could do that
 * with an earlier rescue's. So a signer begins the new epoch at once only if it endorsed that first plan, or its {@code
 * *.signed} shows that it never ran beyond the old epoch.
 *
 * <p><b>Signatures are not split.</b> A locked node endorses no other restart until more of its plan's nodes than can
 * be Byzantine have endorsed one in a later plan. If an honest node has signed a plan, all its honest nodes have locked
 * it, and none of them can be the first to move on. Every later plan needs one of them.
 *
 * <p><b>Locks do not block each other.</b> Two fully endorsed plans share an honest node, which gives them different
 * times. So the later plan's endorsements release whoever is locked on the earlier, and the honest nodes can always
 * finish by themselves. Only a lying planner and a fast clock together can make a node wait, or be left out.
 *
 * <p><b>A round in which a rule throws</b> has no block, so no honest node has signed one. The restart takes its place. A node on which the
 * rule does not throw works out one block more, and refuses.
 *
 * <p><b>No copy of history is lost.</b> A lent ledger replaces only one that has no block, and is {@linkplain LedgerMerge merged} into any
 * other. Older blocks that only a log still decides are {@linkplain RemadeBlocks signed again}.
 *
 * <p><b>Limits.</b> A rescue keeps the seats as they were. The planner cannot read what only an archive holds. A disk
 * that turns up late lists only the abandoned blocks that it still holds.
 */
package coop.tidewater.node.rescue;
