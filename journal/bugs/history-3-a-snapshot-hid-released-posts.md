# history-3: a snapshot hid the released volumes of posts that a node still had

Found by a review, as a lead.

**How it showed.** A node with `history = all` and every post on its disk took a snapshot after a vote to release. It then said that only the archives had the first 262,144 posts. After such a vote there may be none.

**Cause.** A snapshot has only the root of each released volume, so the node counted all of those as dropped.

**Fix.** Before it turns to the archives, `PostReader` looks for the volume's pages' roots on its own disk. If they lead to the certified root, it proves the post from there. Erased texts stay erased.

**Test.** `OldPostsTest.aSnapshotDoesNotHideTheReleasedVolumesThatANodeHas`, which was seen to fail before.

**The limit.** A volume that was filled and released while the node was away cannot be proved from what the node has of it. Those posts need an archive, or another node.

**Cost.** One more look-up on the disk for a read from a dropped volume, and 1,024 for the first from a volume that is still there.
