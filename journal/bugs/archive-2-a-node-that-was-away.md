# archive-2: what only an absent node had of an archive's gap waited for a slow round

Found while fixing storage-3.

**How it showed.** After a vote to release, an archive passes a gap while the one node that still has those blocks is down or busy. The node comes back, and the archive does not ask it. By the time it does, the node may have pruned them.

**Cause.** Only the gleaner went back for what was left out. It takes the segments in turn, asks every node about each, and rests twenty times as long as it works. Over a long gap one round takes days.

**Fix.** `Survey` notes the nodes that had no say. A further thread asks those for their status every second. When one answers, and at each start, it goes over the gap without rests. It asks the nodes where their own blocks go on, and so passes over the rest at one step.

**Test.** `ReleaseVoteTest.whatOnlyANodeThatWasAwayHasIsTakenAsSoonAsItIsBack`, which was seen to fail with that thread idle. A tester then saw the blocks and their lines come on real processes.

**What no archive can help.** A node that is over its `history` drops what the vote let go at its next checkpoint, which may come while it is still catching up. Freeing the disks is what the vote is for. The manual says to raise `history` first on such a node.

**Cost.** An archive with a gap reads the index of each waived segment, and asks for each page that it lacks, at every start and whenever a node returns. A node that keeps failing and returning has it do so for half of the time.
