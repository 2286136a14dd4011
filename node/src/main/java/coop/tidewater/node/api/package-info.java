/**
 * What clients see of a node. Start at {@link ApiServer}.
 *
 * <pre>
 * privacy/    who is asking, and what they may see
 * request/    a request on its way; Terms says what each kind costs, and who may make it, and TrafficClass how it is treated under load
 * fair/       whose turn it is
 * relay/      asking a peer while this node is behind
 * read/       answers from the ledger
 * submit/     actions, from their checks to their receipts
 * session/    ClientDoor, and each client's open requests. Down to here there are no sockets, threads or clocks
 * json/       requests and answers as URLs and JSON
 * explorer/   the feed, the graph and the search of spaces
 * http/       sockets, TLS, HTTP and WebSockets
 * </pre>
 *
 * <p>An action goes from a {@code Caller} (a connection) to the {@code ActionValidator}, then to {@code PendingActions}, and through
 * the {@code Host} (the rest of the node) into the mempool. On that way a {@code Ticket} is a request with its reply channel, and has
 * nothing to do with an event's lottery ticket. A <em>repeat</em> is a client's retry. The rank {@code HUB} is that of a gateway or
 * proxy: a connection with many recent receipts.
 */
package coop.tidewater.node.api;
