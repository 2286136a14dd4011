# order-11: a liar's side branch kept a node out of the order. Fixed for one liar; open for two

Found by a tester, by reading, in the fix of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md).

**How it showed.** A liar had one node build on a pledge's worth of a branch, and went on with the others without it. In `SideBranchTest`, among 13 simulated nodes, that node's events were then passed over until the branch was pruned, 28 rounds later.
No round waits for long: one that needs the node is soon late, and the nodes then confirm each other's tips. A node whose events are not ordered forwards its members' actions (`ShunnedNodeTest`).

**The cause.** The node built on far more than it could soon hand out, and its peers had no room for that beside the liar's other events. The handing out matters most: in a first form of that test, a branch of half a pledge did as much harm, one of three payloads cost ten rounds, and one of one payload none.
So neither a reserve in the pledge nor polls in quick rounds would have helped, and they were not built.

**The fix.** A node builds on about one payload of a creator's that fewer other creators have built on than can be lying. One other would not do, since two victims could lead each other up the branch. Of a longer chain it takes the lower part, and the rest as others do the same. A stuck round is exempt, so the argument for progress stands.

**Tests.** `SideBranchTest` failed before, and passes. `AvailabilityTest.aSideBranchThatItHasBuiltOnLeavesRoomForItsPeersTips` was the expected failure, and fails with the mutant `lone-branches-built-on`.
Its branch now comes at once: before, two minutes passed in it, which is a stuck round.

**What is open.** The rule is for a creator's own tip, and a second liar can offer the branch under its own: `alsoIfASecondLiarHasBuiltOnIt` is expected to fail. And one liar can still do it, once, to a node that has been cut off for over 2 s.
To apply it to all ancestors would let liars make every round late: one payload each would keep all honest nodes off each other.

**Cost.** One look-up for most parents of each event. A creator that sends more than a payload at once is built on in steps. The scenarios keep their limits.
