# storage-3: after a vote to release, one failed request made an archive give up all earlier history

Found by a review, and as promises-3 by the check from outside.

**How it showed.** An archive whose node lacked the first blocks left out all 1,837 up to the vote, though that node had the last several hundred. A node that was not ready for one request cost 256 blocks, and one lost text 40 pages. A flipped bit in a segment from before the vote was never mended.

**Cause.** `Archiver` took any failure for "no node gives it", and jumped to the end of all that was waived. The scrubber passed over every waived segment, stored or not.

**Fix.** - A `Survey` asks every known node, and those with a public address. A thing is lost only if none gives it and at least half answer `archived`. The nodes say where their blocks go on after a lost stretch (request 8), and every page in one is asked for.
- A fourth thread keeps trying for all that is left out, from the nodes and the seed. When the first gap closes, its lines are written too.
- The scrubber checks all that is stored. If nobody has a damaged segment, its whole blocks are kept. If nobody has a damaged page, it stays, and erased texts are blanked in place. Neither holds up the attestation, nor an erasure.

An archive cannot ask a node whose address it does not have. If its only node took a snapshot after the vote and no operator has named a public address, it leaves out what that node lacks, says so, and takes it once it is given another node.

**Test.** `ReleaseVoteTest`: `oneLostText…`, `aNodeThatIsAway…`, `anArchiveStillMends…`, `damageThatNobodyCanMend…` and `whatWasLeftOut…`. The review's forms of the first three failed on the old code.

**Rerun.** The review's script on four real nodes (a vote, an archive whose node lacks the first blocks, then new disks for all) now exits with 0: the archive left out only blocks 1 to 608, which its one node lacked. Its script with a flipped bit exits with 0.

The check from outside (`--seed 9089 --nodes 4 --rate 50 --trial texts-in-turn,recall,release --control`) was run without the fix of storage-1, so that there was a gap. Each run showed something more to mend:

1. The archive did not attest within 90 s: it waited for its pages first. Now a thread of its own attests, and the lines do not wait for the pages (`ArchiveFaultsTest.blocksAreAttestedTo…`).
2. The three promises about a release were kept. But it gave up the lines of 2,075 blocks that it held, while it was fetching pages over a link of 10 Mbit/s. Now it does so only if every node answers promptly, or after ten minutes (`ReleaseVoteTest.linesAreNotGivenUp…`).
3. It kept those lines, but was too slow again, as all pages came from the one node that had them. Now each page begins at another node. 
4. It went on in time, with the lines of all its blocks, and passed the audit. **But it had left out one segment that a node gave**, in the middle of the gap, where that node had taken two snapshots. The search in growing steps passed over such a stretch, and the fourth thread had not come to it a minute later. A stretch shorter than a segment it could miss for good, and pages were passed over too.
   Now each node is asked for the first block that it keeps after the lost one, and proves it; and pages are not searched but all asked for. `ReleaseVoteTest.aFewBlocksInTheMiddleOfAGap…` and `aPageInTheMiddleOfAGap…` failed before, and pass.
   That run, which needs the fix of storage-1 undone, was not repeated; the review's script was, and exits with 0, but it now leaves no gap. What only a node has that is down or busy just then is still left to the fourth thread.

With the fix of storage-1 that command leaves no gap, and kept those three promises. It broke `each node gives what the archive holds` seven times before the vote, with `overloaded` or silence on the thin links. The cause is in [thin-1](thin-1-a-long-page-holds-up-a-connection.md).

**Cost.** Format: the objects `gaps` and `damaged/`. After a vote, an archive spends up to a twentieth of one thread asking for what is lost, for good. Protocol: request 8. Speed: a gap in the pages takes a round of questions for every eight pages, and 20 s for each while a node hangs.
