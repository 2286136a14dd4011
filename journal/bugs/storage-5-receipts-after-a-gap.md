# storage-5: after a vote to release, receipts that the archive held were not found

Found by a review.

**How it showed.** `commons outcome` failed with "it lacks the blocks from 1217" for a payment in block 1,908, whose segment was in the archive.

**Cause.** The binary search for a position threw at the first missing segment.

**Fix.** An archive lists its missing segments in `gaps`, and the search steps over them. Counting every waived segment that is missing as too early, as the review tried, would hide what an archive holds from before a gap.

**Test.** `ReleaseVoteTest`: `thePaymentsJustAfterAVote…` and `bothSidesOfAGap…`. The review's form of the first failed on the old code.

**Rerun.** The review's script on four real nodes (a vote, an archive whose node lacks the first blocks, then new disks for all) now exits with 0, and that receipt comes.

**Cost.** Format: the object `gaps`. One more read for a search that meets a gap.
