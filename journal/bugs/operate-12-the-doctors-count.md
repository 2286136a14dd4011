# operate-12: `doctor` said "can lose 1 more" of a network that had stopped

Found by a review. It is a twin of [operate-1](operate-1-emptied-nodes-as-witnesses.md).

**How it showed.** With two of four on empty disks nothing could be ordered, and the line of peers was OK.

**The cause.** It counted links or open ports, and its own node even if that was not running.

**The fix.** A node's status has `signers`: how many of it and its peers are witnesses, and within 64 blocks. The doctor goes by its own node's, or else by the lowest of those that it asks. If none answers, it says that it does not know.

**The test.** `FoundingTest.theDoctorDoesNotCountOnNodesThatHaveLostTheirDisks`.

**The first case again.** That test is the first case, on nodes in one process.

**The cost.** Format: one more number in the clients' status. The count is the peers' word, so a liar is counted.
