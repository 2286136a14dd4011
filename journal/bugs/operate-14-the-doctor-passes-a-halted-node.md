# operate-14: `doctor` passed a node that had halted

Found by a tester.

**How it showed.** After a failed write it exited with 0, and said that the node was linked to all its peers.

**The cause.** It never read the node's phase, and a halted node went on reporting its last count of peers.

**The fix.** A line `node` fails with the reason for the halt, and warns if the node does not serve. A halted node reports no peers and no signers.

**The test.** `FoundingTest.theDoctorFailsANodeThatHasHalted`. It fails with the fix undone.

**The first case again.** Not run again with a full disk; the test halts a node in one process.

**The cost.** None.
