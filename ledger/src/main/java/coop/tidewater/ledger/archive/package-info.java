/**
 * What an archive holds, and how it is read (docs/OPERATING.md). {@link Segment} and {@link ArchivedPosts} name and encode the objects of an
 * {@link ArchiveStore}. A node reads them through an {@link ArchiveSource}. The stores themselves, and what fills them, are in the node.
 *
 * <pre>
 * genesis, epochs/N      the Genesis, and the EpochChange that ended epoch N
 * blocks/N/M             64 Blocks, after an index of each one's end and position
 * posts/VOLUME/PAGE      the Answer to query 20: 256 posts, and which were erased
 * posts/VOLUME/roots     the roots of the volume's 1,024 pages, or of subtrees where pages are left out
 * posts/one/POST         not stored: a running archive cuts the post and its path out of the page
 * lines/                 the statements' lines: a catalogue, its copy, and a folder for each volume
 * progress               how far the archive reaches. Without it, the archive reads itself again
 * waiver, gaps           the proof that a vote has let history go, and the segments that are missing
 * restarts/EPOCH/        the blocks that a rescue gave up, and passed-HEIGHT once the archive has gone back
 * </pre>
 *
 * <p>After a vote to release, an archive leaves a thing out only if at least half of the nodes that it knows say that
 * nobody has it, and it keeps trying for it. An object that its disk cannot read, and that nobody else has, stops its
 * attestations until the file can be read again or is deleted. Each erasure makes every archive write a page again.
 */
package coop.tidewater.ledger.archive;
