/**
 * What clients see of a node. Start at {@link ApiServer}.
 *
 * <pre>
 * The edge      ApiServer, Host, ApiBudget, Limits, ApiMetrics
 * Fair shares   Source, FairScheduler, ClientUplink, ConnectionLimiter, Holdings
 * Connections   ClientSocket, ApiTls, TlsHandshake, Router, WebSocket, Caller, Lane, Ticket
 * Actions       ActionValidator, PendingActions
 * Reads         Reads, HeldReads, OldBlocks, EpochEdits, Pages, PageBundle
 * While behind  Relay, RelayServer, Asker, LinkShare
 * Onlookers     ExplorerApi, Lookups, Feed, FeedLane, GraphPicture, OpenBlock
 * Formats       Responder, Http, Target, WholeRequests, FewHeaders, Chunks, Json, JsonRecords, JsonRequests
 * </pre>
 */
package coop.tidewater.node.api;
