/**
 * Clients' actions, from when a node takes them until they are settled. Start at {@link Mempool}; docs/FAIRNESS.md has the policy.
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
 */
package coop.tidewater.replica.mempool;
