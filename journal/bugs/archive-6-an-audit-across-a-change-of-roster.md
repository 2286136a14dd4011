# archive-6: `audit` failed a sound archive that had rewritten a page after a change of roster

Found by a tester, by reading.

**How it showed.** "The archive fails at page 0 of the posts: a certificate does not hold".

**Cause.** The audit learnt the rosters once, at its start. And the archive stored a change of roster only with its next segment, though an erasure may have it write a page of the new epoch before.

**Fix.** The audit reads the rosters again before it fails a page. The archive stores each change at the end of the step in which it learns of it.

**Test.** `ArchiveFaultsTest.anArchiveMayWriteAPageAnewInALaterEpochWhileItIsAudited`, which was seen to fail with neither part, and with only the first.

**What is left.** An audit that reads the page within that one step still fails, and passes when it is repeated.

**Cost.** None.
