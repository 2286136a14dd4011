# known-1: the count of pages ended at 2^31, and the heap grew by 400 MB a year

Known from the project's own documents, and listed by a review.

**How it showed.** After six and a half years at normal load there are 2^31 pages of posts, and every node threw on the next.

**Cause.** The trees, the set of missing pages and a snapshot's `PieceId` counted in an `int`.

**Fix.** They count in a `long`. A piece's number may be up to 2^40.

**Test.** `ManyPostsTest.andWhenTheyNoLongerFitIn31` was the expected failure, and passes. It now also reads page 2^31, and serves it to a peer. No real network has been that old.

**Cost.** The indexes of a block's changed nodes take 8 bytes instead of 4. No byte on the disk or the wire has changed.

## The heap

**How it showed.** One erasure after half a year of posts took 168 MB of heap.

**Cause.** Memory held a record of erasures, with its two trees, for every 65,536 posts up to the newest that was erased, and 2 bytes for each erasure, which no budget counted. The root of each dropped volume was held three times.

**Fix.** The records stay on the disk (`ErasureArray`). Memory has the root of each group of 32, and the records that have changed since the last checkpoint. A reader fetches its group before it takes the state's lock, checks it against that root,
and tries again if a block has changed it meanwhile. Groups are cached by their roots, so none can be out of date. The volumes' roots are held once, end to end, and the trees keep one for every 64 (`DroppedVolumes`).

**Tests.** In `ManyPostsTest`, `theErasuresOfHalfAYearTakeLittleHeap` was the expected failure, and passes with its limit of 20 MB. `norDoTheRootsOfItsVolumes` was seen to fail before.
`postsOfEveryAgeAreErasedAndProved` reads the proofs from memory, from the disk, after a snapshot, and from a damaged disk.

**What is left.** By arithmetic about 18 MB a year at normal load, of which 10 are one hash for each volume. An erasure of an old post is checked against that hash, and no block may wait for anything else.

**Cost.** No byte on the disk or the wire has changed. A read of a post takes the state's lock three times, not once. If its group is not among the last 64, it reads 32 records and hashes them, and so does a block for each such group in which it erases.
A read from a dropped volume takes 63 more hashes. None of that was timed.
