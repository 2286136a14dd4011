/**
 * What clients see of a node. Start at {@link ApiServer}.
 *
 * <pre>
 * The edge      ApiServer, Host, Limits, ApiMetrics
 * Connections   ConnectionLimiter, ApiTls, Router, WebSocket, Caller, Lane, Ticket
 * Actions        ActionValidator, Desk
 * Reads         Reads, HeldReads, Pages
 * Onlookers     ExplorerApi, Usher, Statement, Feed, GraphPicture, OpenBlock
 * Formats       Responder, Http, Target, WholeRequests, Chunks, Json, JsonRecords, JsonRequests
 * </pre>
 */
package coop.tidewater.node.api;
