# order-17: an honest node that was passed over for a second was left out for good

Found by a tester, in the attempt at [order-11](order-11-a-side-branch-starves-a-node.md), which caused it.

**How it showed.** Among 100 simulated nodes, the events of six were lost for 1 to 3.5 s. Nobody built on them again. Their members' actions were forwarded, and no answer was wrong.

**The cause.** A node built only on the lowest ten events of such a chain, and those were too old to be parents.

**The fix.** That attempt was undone, so order-11 is open as before.

**Test.** None is kept: the rule is gone, and the case needs 100 nodes. Run again, it has all six built on once more.
