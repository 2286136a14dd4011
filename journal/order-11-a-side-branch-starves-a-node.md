# order-11: one liar's side branch keeps a node off its peers' tips. Open

Found by a tester, by reading, in the fix of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md).

**How it shows.** `AvailabilityTest.aSideBranchThatItHasBuiltOnLeavesRoomForItsPeersTips`, which is expected to fail. A liar has one node build on a pledge's worth of a branch, and goes on with the others without it.
That node then cannot build on them, nor they on it, until the branch is pruned. It has not been done to a whole network.

**What it costs.** No round waits for long: one that needs the node is soon late, and the nodes then confirm each other's tips. A node whose events are not ordered forwards its members' actions (`ShunnedNodeTest`).

**The cause.** Nobody answers a poll while rounds are quick.

**No fix was built.** Polls in quick rounds would confirm tips only when they are stale. If a creator's own tip could take only half of its pledge, one liar could not do it, but two could, the second building on the first.
Any limit lets liars put a node just at its edge.
