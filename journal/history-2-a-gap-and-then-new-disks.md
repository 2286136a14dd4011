# history-2: an archive with a gap stopped for good if all disks were replaced while it was away. Fixed for new accounts, and open for dormant ones

Found by a tester. Its root is history-1, as is archive-1's.

**How it showed.** An archive had attested to a thousand blocks past a vote to release. It was stopped, a member enrolled, and each disk was replaced in turn. Restarted, it got no further.

**Cause.** After a gap the archive asked the nodes for the chain of each account that had had no line since: a dormant one, and every new one, for ever. That needs lines which a node on a new disk lacks.

**Fix.** Accounts are numbered in order. The catalogue notes, with a gap, the first account that a later block opens. The chains from there on begin empty, and are not asked for.

**Test.** `ReleaseVoteTest.anArchiveWithAGapGoesOnAfterNewDisksThoughAccountsHaveBeenOpened`, which was seen to fail before.

**Rerun.** In the tester's trial (seed 18057, four real nodes) the archive now goes on after the new disks. The run still exits with 1, since the standard check asks for history that the trial's own votes gave up: 33 questions.
The 13 that name a position are at or below the second vote's. So are the 20 by number, going by the order of each account's receipts.

**Cost.** One more number for each gap in the catalogue of lines.

## What is open

An account that is older than the gap's end, and has its first line since then while the archive is away, still stops it once every node has skipped that block. `...ThoughADormantAccountIsPaid` is expected to fail.
The design in history-1 would mend it. So would fetching every account's chain right after the gap. That was not built: it is two million proved questions, which must survive a restart, just when the nodes wait for the archive.
