/**
 * The lines of the accounts' statements, and the index that finds them (docs/PROTOCOL.md).
 *
 * <pre>
 * Making    BlockLines turns a block into LineGroups, and extends the accounts' chains
 * Sorting   a SheetWriter packs groups into Sheets under a SheetDirectory; both are SortedGroups, which GroupMerge merges
 * A node    RecentLines, a LineSource; those that a snapshot skipped come a LineStretch at a time
 * Archives  LineArchive writes the volumes, with a LineCatalogue, VolumeObjects, a ChainTable and Bridges;
 *           ArchivedLines, a LineSource, reads them, and LineAudit checks them
 * </pre>
 *
 * <p>Lines follow from a block alone. They lie in volumes, each for a range of positions and sorted by account. An
 * account's lines in one volume say where its previous line is, so a statement reads only the volumes in which the
 * account has something. Beside each final volume an archive keeps a proof of every busy account, so that an old period
 * is checked from the next such proof and not from today. It also keeps a table of every account's chain and highest
 * number, in which a binary search finds an old action.
 */
package coop.tidewater.ledger.lines;
