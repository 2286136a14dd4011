/**
 * What clients see of a node. Start at {@link ApiServer}.
 *
 * <pre>
 * The edge      ApiServer, Host, Limits, ApiMetrics
 * Connections   Doorway, ApiTls, Router, WebSocket, Caller, Lane, Ticket
 * Actions        Vetting, Desk
 * Reads         Reads, HeldReads, Pages
 * Onlookers     Gallery, Usher, Statement, Feed, GraphPicture, OpenBlock
 * Formats       Responder, Http, Target, WholeRequests, Chunks, Json, JsonRecords, JsonRequests
 * </pre>
 */
package coop.tidewater.node.api;
