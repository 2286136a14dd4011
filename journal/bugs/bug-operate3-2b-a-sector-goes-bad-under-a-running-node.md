# What was left of operate3-2: a sector that goes bad under a running node

**Found by** reading that fix, and then shown on four real nodes. A table file gave `EIO` for a member's read of a post. Two minutes later its node still said `serving`, and had mended nothing.

**Cause.** Only the ledger's writer can stop a node. Readers left damage for it to find, but not errors.

**Fix.** A read of a table that the system refuses is left for the writer too. The node stops, and `BadSector` judges the file as it does at a start. An error that passes costs a restart. A file that does not even open is left out, since clients can use up the descriptors.

**Test.** `FailingDiskTest.aReadersErrorReachesTheWriter…`, which failed without the fix. On the real nodes, the node set its ledger aside, and gave the post again 75 s after the error.

**Cost.** The node is halted for the minute of that judgement. A sector that nothing reads is still not noticed.
