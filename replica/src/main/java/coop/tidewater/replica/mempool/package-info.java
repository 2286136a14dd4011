/**
 * Clients' actions, from when a node takes them until they are settled. Start at {@link Mempool}.
 *
 * <pre>
 * Mempool, Outgoing   puts each action in an event, and again if it is lost
 * Backlog             whose action goes next, and whose are refused
 *   ReleaseRate       how fast they leave, by the UncertifiedWork in the graph
 * Forwarder           hands actions to peers whose events have room
 * ForwardedActions    what peers have handed to this node
 * SeenCache           what the graph has carried lately
 * Uplink              how much one event can carry
 * </pre>
 *
 * <p>A first copy is never refused merely to slow its sender, since it would lose its place. A repeat is put off while
 * another node is likely to hold the first copy, so a storm of retries is taken only as fast as its share leaves. It is
 * never shut out: a member whose first node hangs in an overload waits about twice as long as others at worst.
 *
 * <p>Each byte of an event is uploaded once for every peer, so a node keeps for its own events only about what the mean
 * node carries, and forwards the rest. Forwarded actions pass the forwardee's queues. So Byzantine nodes that keep
 * every forwardee's room full leave a busy node only an equal share of it, and every node half of its own events.
 */
package coop.tidewater.replica.mempool;
