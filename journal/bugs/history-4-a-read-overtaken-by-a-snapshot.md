# history-4: a read that a snapshot overtook was taken for damage

Found by a review, as a lead.

**How it showed.** A post was being read just as the node installed a snapshot in which that post is erased. The ledger then counted as damaged, and a node sets such a ledger aside, with its copy of all history.

**Cause.** The read went by the old state, in which nothing had changed, and found no text on the disk.

**Fix.** A read whose state has been replaced meanwhile is told to try again (`Ledger.reading`).

**Test.** `OldPostsTest.aReadThatASnapshotOvertakesIsNotTakenForDamage`, which was seen to fail before.

**Cost.** None.
