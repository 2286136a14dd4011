# storage-9: a node did not ask an archive for a block that was not released

Found by a review. With fewer archives running than are required, a node that had skipped a block gave neither it nor its receipts, though one archive held it.

**Cause.** `OldHistory` went by the released height. **Fix.** It goes by the highest height that any listed archive has attested to. Every block is checked against its certificate, so a false claim costs only reads.

**Test.** `UnreleasedInArchiveTest`, which failed before. **Rerun.** The review's script exits with 0; since storage-1 the nodes have those blocks themselves.

**Cost.** None. A page of posts that is not released is still sought only among peers.
