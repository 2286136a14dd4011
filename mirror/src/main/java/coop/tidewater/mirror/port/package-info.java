/**
 * Lets a program on this machine, in any language, pay by JSON (docs/MIRROR.md). {@code openapi.json} describes it.
 *
 * <pre>
 * PortServer     HTTP: who may call, and which path is which
 * PortCalls      one request, from its JSON to its answer, through a KeyedOutbox
 * PortOperation  the parser, and what each kind of operation signs
 * PortAnswer     the status and JSON of each ending and each failure
 * SqliteKeys     the outbox's store, on SharedCommits, with the tables of StoreSchema
 * </pre>
 */
package coop.tidewater.mirror.port;
