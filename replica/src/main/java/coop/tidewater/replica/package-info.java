/**
 * The protocol between nodes, as one state machine with no I/O, threads or locks. Start at {@link Replica}. Each package
 * uses only those above it, and the rest of a node sees only the first two.
 *
 * <pre>
 * message/    what nodes say to each other
 * edge/       what a replica is given, asks of the world, and reports; and a token bucket
 * shared/     what all its parts know: the peers, and what is on disk
 * mempool/     clients' actions, until they are settled
 * chain/      rounds: ordered, then applied, then certified
 * recovery/   blocks and snapshots, for a node that is behind
 * gossip/     one roster's graph, and the events that grow it
 * </pre>
 */
package coop.tidewater.replica;
