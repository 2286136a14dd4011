/**
 * What an archive holds, and how it is read (docs/ARCHIVES.md). {@link Segment} and {@link ArchivedPosts} name and encode the objects of an
 * {@link ArchiveStore}. A node reads them through an {@link ArchiveSource}. The stores themselves, and what fills them, are in the node.
 */
package coop.tidewater.ledger.archive;
