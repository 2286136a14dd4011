/**
 * The protocol between nodes, as one state machine with no I/O, threads or locks. Start at {@link Replica}, which takes the inputs,
 * and {@link Effects}, which is all that it asks of the world. {@link Tuning} has the durations and shares. {@link Epoch} ties
 * dag/, verify/ and create/ to one roster. Each package uses only those above it.
 *
 * <pre>
 * wire/      what nodes say to each other
 * host/      what a replica is given, and what it reports
 * peers/     what is known of the peers: one Reputation, one LinkEstimate, one SendQueue
 * fetch/     Fetcher, for events, blocks, chunks and changes of epoch
 * mempool/   clients' actions: admission, fair queueing and forwarding, until they are settled
 * certify/   rounds: ordered, then applied, then certified
 * sync/      blocks and snapshots, for a node that is behind
 * dag/       one roster's graph: what enters it, what is missing, forks, tips, and what peers are told
 * verify/    who checks which signatures
 * create/    when to make an event; apart from that, whether it may be signed
 * </pre>
 */
package coop.tidewater.replica;
