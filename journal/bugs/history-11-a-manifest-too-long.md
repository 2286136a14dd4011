# history-11: after six and a half years no snapshot could be fetched

Found while fixing known-1, by arithmetic.

**How it showed.** A manifest listed the root of every volume of posts: 10 MB for each year at normal load. A node takes no answer of over 64 MB, so from then on none could have come back by a snapshot. With two weeks' volumes it had 395 KB.

**Cause.** Nobody can check a manifest before all of it has come, so its room is fixed. But its length was not.

**Fix.** The roots of released volumes travel in pieces of 1,024, like all else, and the manifest has one hash for each piece. A node fetches only those that its disk lacks.

**Tests.** `ManyPostsTest.noPieceOfASnapshotGrowsWithTheHistory`, which was seen to fail before, and `aLedgerThatKeptItsVolumesTakesTheirRoots`. No real node has been that old.

**Cost.** A new kind of piece. A manifest's bytes change only once 1,024 volumes are released. Each restoration hashes the roots on its disk.
