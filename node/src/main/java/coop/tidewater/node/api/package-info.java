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
 */
package coop.tidewater.node.api;
