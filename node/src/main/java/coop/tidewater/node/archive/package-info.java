/**
 * Archives (docs/OPERATING.md).
 *
 * <pre>
 *   nodes --&gt; Archiver --&gt; Curator  --&gt; FolderStore or S3Store --&gt; ArchiveServer --&gt; HttpArchive --&gt; ListedArchives, ArchiveWatch
 *             follows,     checks, and                             read only                         a node's reads and spot checks
 *             attests      fetches anew
 * </pre>
 *
 * The archiver's {@link Bookkeeper} writes the statements' lines (docs/PROTOCOL.md).
 * {@link CheckedArchive} reads an archive, trusting only the network's id, for the {@link Curator} and the {@link ArchiveAudit}.
 */
package coop.tidewater.node.archive;
