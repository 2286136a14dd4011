# order-17: an honest node that was passed over for a second was left out for good

Found by a tester, in the attempt at [order-11](order-11-a-side-branch-starves-a-node.md), which caused it.

**How it showed.** Among 100 simulated nodes, the events of six were lost for 1 to 3.5 s. Nobody built on them again. Their members' actions were forwarded, and no answer was wrong.

**The cause.** A node built only on the lowest ten events of such a chain, and those were too old to be parents.

**The fix.** That attempt was undone, so order-11 is open as before.

**Test.** `PassedOverForAWhileTest` fails with that attempt put back, and passes without it. It has seven nodes, of which a busy one's events are lost for 3 s, and which that attempt left out until its payloads were pruned.
To be left out for good takes about 100 nodes, which is too slow to keep. Among 100, with one node's events lost for 2 s, the same test failed and passed in the same way. The first case, run again, has all six built on once more.
