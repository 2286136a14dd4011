# storage-15: `commons audit` passed an archive whose lines were false

Found by a review.

**How it showed.** With the lines of another history, one segment longer, the audit said that they were those of the blocks.

**Cause.** The lines are compared at their last block, and the audit never came to it.

**Fix.** `LineAudit` follows which blocks it has been given, and the audit fails unless those were all that the lines cover.

**Test.** `ArchiveFaultsTest.falseLinesFailTheAuditEvenIfTheyReachBeyondTheBlocks`. The review's form of it failed on the old code.

**Rerun.** In the review's script on real nodes the audit now says "they go up to block 1088, but it lacks block 1025". That script also shows storage-16, for which it still exited with 1.

**Cost.** An honest archive fails its audit while it is rebuilding a lost `progress`.
