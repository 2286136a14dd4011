# ledger-3: every node ran out of memory at 2^30 pages of posts

Found by a review (also as storage-19).

**How it showed.** The block with the first post of page 2^30 asked for 64 GB, on every node and again after a restart.

**Cause.** `DenseTree.width` shifted an `int` by 32, which shifts it by 0.

**Fix.** It shifts a `long`. The limit of 31 bits is known-1.

**Test.** `ManyPostsTest`, which ended its JVM before.

**Cost.** None.
