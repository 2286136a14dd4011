/**
 * How a node that is behind catches up, and how its peers serve it. Start at {@link BlockSync}.
 *
 * <p><b>Blocks or a snapshot.</b> A node follows certified blocks from several peers at once, without checking their
 * actions' signatures again. It takes a snapshot instead when replaying would take longer, when it has no complete
 * state, or when nobody gives it the next block. With {@code history = all} it does so only in the last two cases. Of a
 * round that it has ordered itself it fetches only an outline, fills in the actions, and checks the body's hash as ever.
 *
 * <p><b>Gossip comes first.</b> Both ends use only the bandwidth that gossip leaves, and answers travel in slices, so
 * that none holds up an event. An answer cannot be checked until it ends, so one that loses its room counts as refused
 * and not as forged.
 *
 * <p><b>Voting before the ledger is back is safe.</b> The graph's floor may be raised to any round, since the rounds
 * above it are ordered as on every other node. Peers' claims only choose where. The guard against signing twice never
 * reads the ledger, and a block is signed only once a majority or this node has applied it. If the epoch has ended meanwhile, its graph is void
 * anyway. A power failure can take the peers' newest certificates, and they may need this node to make them again, so a
 * node whose peers stay below its floor restarts from its disk.
 *
 * <p><b>A snapshot</b> is a frozen view of the store at a checkpoint, with a manifest of subtree roots that is checked
 * against the certified state root. Pieces are requested by hash, so any peer may serve them, and each chunk is checked
 * as it arrives. What was fetched survives a restart. The node keeps to one snapshot while enough peers serve it,
 * because chasing the newest would never end under load. Old posts are fetched afterwards, and a missing one is
 * answered with {@code not-ready}, never as absent. Blocks wait only for the page of posts that is not yet full, so
 * whoever executes a block holds all that later blocks need.
 *
 * <p><b>The gap that a snapshot leaves must be filled,</b> because history that is not yet released is safe only in
 * whole copies, and each return has to restore their number. Only the statement chains at the snapshot are certified,
 * so the skipped lines are written backward: a peer says where the chains stood earlier, and that is proved if the
 * lines lead from there to proved chains. One {@link Filler} fetches all that the ledger lacks.
 *
 * <p><b>Limits.</b> A block that no peer has also holds up the skipped blocks after it. If disks are replaced before
 * the last node is back, lines can be on no node although their blocks are, and nodes then stay in {@code filling in}
 * until a vote releases those blocks. Even with {@code history = all}, a node does not fill in what was released while
 * it was away. A block of more than about a tenth of the heap can only be skipped by a snapshot. An empty disk checks
 * at most 64 changes of roster a second.
 */
package coop.tidewater.replica.sync;
