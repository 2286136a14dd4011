# history-2: an archive with a gap stopped for good if all disks were replaced while it was away

Found by a tester. Its root is history-1, as is archive-1's.

**How it showed.** An archive had attested to a thousand blocks past a vote to release. It was stopped, a member enrolled, and each disk was replaced in turn. Restarted, it got no further.

**Cause.** After a gap the archive asks the nodes for the chain of each account that has had no line since. That needs lines which a node on a new disk lacked.

**Fix.** A returning node now has every line that is not released ([history-1](history-1-new-disks-have-no-lines.md)). Besides, the catalogue notes with a gap the first account that a later block opens. The chains from there on begin empty, and are not asked for.

**Tests.** `ReleaseVoteTest.anArchiveWithAGapGoesOnAfterNewDisksThoughAccountsHaveBeenOpened`, which was seen to fail before, and `...ThoughADormantAccountIsPaid`, which was an expected failure.

**Rerun.** In the tester's trial (seed 18057) the archive goes on after the new disks. With the recorder told what the trial's own votes gave up, it keeps every promise.

**Cost.** That of history-1, and one more number for each gap in the catalogue of lines.
