/**
 * A co-op's part of the ledger in SQL (docs/MIRROR.md). It is a client like any other, and nothing depends on it.
 *
 * <pre>
 * Mirror         sets the database up, and starts a MirrorWriter again after each failure or rescue
 * MirrorWriter   the one thread that writes: entries, refreshes, notices and the cursor, in one transaction
 * FeedAhead      fetches the feed meanwhile
 * AccountRows, ClaimRows, SpaceRows   what an entry means for their tables, and how those are refreshed
 * RefreshQueue   the proved reads that are still to be made
 * sql/           the connection and the schema
 * notify/        webhooks and Web Push
 * port/          payments by JSON, for programs on this machine
 * http/          the server that those two share
 * </pre>
 */
package coop.tidewater.mirror;
