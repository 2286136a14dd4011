# archive-1: a first archive that comes after a vote to release and new disks stops, and those statements are lost. Open

Found while fixing storage-3, and shown in-process.

**How it shows.** The operators vote to release, and the nodes drop the beginning. Before any archive has gone past the vote, every node comes back by a snapshot. An archive then gets
every block since the vote, but writes no lines of them, and so attests to nothing. The way out is a second vote. It keeps the blocks and receipts, but the statements between the two votes are lost.

**Cause.** Lines hang from each account's chain. After a gap an archive learns those chains from the nodes' lines, and a node that comes back fetches the blocks that it skipped, but not their lines.

**Fix.** None yet. A returning node must also fetch the unreleased lines, or the chains at the released height, from which it could write them. history-1 does that where nothing is released, and has a design for this case. Until then, run an archive right after a vote, before any disk is replaced.

**Test.** `ReleaseVoteTest.theFirstArchiveMayComeAfterAVoteAndNewDisks` is expected to fail.
