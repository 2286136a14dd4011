# storage-23: after a vote to release, most members got no statement of the next period

Found by a review.

**How it showed.** A statement of a period that began after the vote failed with "its lines do not lead to that chain", though the archive held all of it.

**Cause.** A client reads on until it has seen a line older than the period, and that line was in the gap. The node also threw away the lines that it had found above the gap.

**Fix.** A page ends at a gap. Asked for lines in one, a node answers *earlier*, with the first certified block after the gap, or after the vote. Both libraries stop only if that block is at or after the chain's last line and before the period. The node names the block, so nobody waits for a refusal, and it still works after a second vote, or with no archive. The page now asks for lines from the time of its newest, and not a millisecond later, so that no such answer can hide a line of the same time.

**Test.** `ReleaseVoteTest`: `bothSidesOfAGap…`, `aLaterPeriodHasItsStatement…` and `onlyABlockBetween…`; in `web/test/client.test.ts`, "a statement ends without a line only at…". The review's form of the first failed on the old code.

**Rerun.** The review's script on four real nodes (a vote, an archive whose node lacks the first blocks, then new disks for all) now exits with 0, and the statement comes.

**Cost.** Protocol: reply 22. Format: the catalogue of lines lists its gaps.
