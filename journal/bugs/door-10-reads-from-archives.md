# door-10: a few bytes to a node drew whole blocks from an archive, without limit

Found by a review.

**How it showed.** 48 KB of requests for one position drew 70 to 80 MB/s from the archive. A node's link has 25.

**Cause.** Only the small answer was counted.

**Fix.** `ArchiveRation` counts the bytes that are read from archives. No such job begins while a bucket of a fifth of the link is empty. Requests wait, shared by address as before, and are not refused. The debt is capped at 5 s, since a lying archive chooses how much is read from it.

**Test.** `HostileArchiveUseTest.aStrangerCannotFillANodesDownlinkAndAnArchivesUplink`. The review's form of it failed on the old code.

**Rerun.** In the review's script on real nodes the archive now sends 4.8 MB/s, and 161 of 161 old receipts come.

**Cost.** Speed: on a link of 200 Mbit/s a node reads 5 MB/s from archives. By arithmetic that is four old receipts a second from blocks of the peak, or 30 at normal load. Long statements from archives, and a new archive that fills through the nodes without `--seed`, are held to it too.

It is probably also why seven nodes gave up one read in 180 in the [long run](../decisions/492-the-loads-a-third-time.md#the-long-run-on-a-whole-machine).
