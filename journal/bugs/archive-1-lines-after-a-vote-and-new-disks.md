# archive-1: a first archive that came after a vote to release and new disks stopped, and those statements were lost

Found while fixing storage-3, and by a tester on real processes.

**How it showed.** The operators vote to release, and the nodes drop the beginning. Before any archive has gone past the vote, every node comes back by a snapshot. An archive then got
every block since the vote, but wrote no lines of them, and so attested to nothing. The way out was a second vote, which lost the statements between the two.

**Cause.** Lines hang from each account's chain. After a gap an archive learns those chains from the nodes' lines, and a node that came back fetched the blocks that it skipped, but not their lines.

**Fix and cost.** Those of [history-1](history-1-new-disks-have-no-lines.md).

**Rerun.** `twice-with-a-vote` is the tester's trial, but asks for nothing that the vote gave up. It keeps every promise.

**Test.** `ReleaseVoteTest.theFirstArchiveMayComeAfterAVoteAndNewDisks` was an expected failure. Its node on a new disk now fills in, as a real one does before it is back.
