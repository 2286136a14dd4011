/**
 * The lines of the accounts' statements, and the index that finds them (docs/STATEMENTS.md).
 *
 * <pre>
 * Making    BlockLines turns a block into LineGroups, and extends the accounts' chains
 * Sorting   a SheetWriter packs groups into Sheets under a SheetDirectory; both are SortedGroups, which GroupMerge merges
 * A node    RecentLines, a LineSource; those that a snapshot skipped come a LineStretch at a time
 * Archives  LineArchive writes the volumes, with a LineCatalogue, VolumeObjects, a ChainTable and Bridges;
 *           ArchivedLines, a LineSource, reads them, and LineAudit checks them
 * </pre>
 */
package coop.tidewater.ledger.lines;
