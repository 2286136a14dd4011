# storage-18: one damaged volume of lines took all later statements off an archive

Found by a review.

**How it showed.** The archive struck that volume and all later ones from its catalogue. After a gap it needed those very lines to write them again, and never attested any more.

**Cause.** `LineArchive` could only append, so it mended by cutting.

**Fix.** It writes the one volume again, in its place, from drafts; the others stay listed. The chains that the nodes gave after a gap are kept beside the volume that used them (`Bridges`), so either is rebuilt from the other. The catalogue has a copy with a checksum, since losing it had the same effect.

**Test.** `ReleaseVoteTest.damagedLinesAfterAGapAreWrittenAgainAndTheLaterOnesStay` flips a bit in every object of the lines in turn. `LineArchiveTest.everyVolumeAfterAGap…` does it for merged and final volumes.

**Rerun.** The review's case was in-process, and failed on the old code. The test above is that case, made wider, and passes.

**Cost.** Format: `bridges`, some 40 bytes for each account after a gap, and `catalogue-copy`, one more write for each segment. No new lines are written while a volume is being written again.
