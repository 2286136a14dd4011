/**
 * The lines of the accounts' statements, and the index that finds them (docs/STATEMENTS.md).
 *
 * <pre>
 * Making    BlockLines turns a block into LineGroups, and extends the accounts' chains
 * Sorting   a SheetWriter packs groups into Sheets under a SheetDirectory; both are SortedGroups, which GroupMerge merges
 * Keeping   RecentLines, a node's volumes. Those of an archive are in node.archive; both are a LineSource
 * </pre>
 */
package coop.tidewater.ledger.lines;
