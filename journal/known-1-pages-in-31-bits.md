# known-1: the count of pages ended at 2^31, and the heap grows by 400 MB a year. The first is fixed

Known from the project's own documents, and listed by a review.

**How it showed.** After six and a half years at normal load there are 2^31 pages of posts, and every node threw on the next.

**Cause.** The trees, the set of missing pages and a snapshot's `PieceId` counted in an `int`.

**Fix.** They count in a `long`. A piece's number may be up to 2^40.

**Test.** `ManyPostsTest.andWhenTheyNoLongerFitIn31` was the expected failure, and passes. It now also reads page 2^31, and serves it to a peer. No real network has been that old.

**Cost.** The indexes of a block's changed nodes take 8 bytes instead of 4. No byte on the disk or the wire has changed.

## What is open

Memory holds a record of erasures, with its two trees, for every 65,536 posts up to the newest that is erased. Half a year's took 168 MB in `theErasuresOfHalfAYearTakeLittleHeap`, which is expected to fail.
Nothing is lost or wrong by it, and more heap cures it.

The mend would leave those records on the disk, and hold only the roots of groups of 64. It was not built. Every read of a post proves its erasures, so it needs a cache between the readers and the writer,
in the code on which every proof rests; and the roots of the released volumes would still add some 60 MB a year.
