# order-11: one liar's side branch keeps a node off its peers' tips. Mended

[Allowances](../decisions/620-one-allowance-against-hoards.md) mended it. A branch is a fifth as heavy, and a tip that has not fitted for 200 ms is confirmed by a poll, however quick the rounds are.
`HoardsTest.aNodeWithASideBranchIsBuiltOnAgainBeforeThatIsPruned` shows that. The rest of this entry is from before.

Found by a tester, by reading, in the fix of [order-2](order-2-a-hoard-beyond-a-sponsors-means.md).

**How it shows.** `AvailabilityTest.aSideBranchThatItHasBuiltOnLeavesRoomForItsPeersTips`, which is expected to fail. A liar has one node build on a pledge's worth of a branch, and goes on with the others without it.
That node then cannot build on them, nor they on it, until the branch is pruned. Among 13 simulated nodes, one that was also cut off for a second was passed over for 28 rounds.

**What it costs.** No round waits for long: one that needs the node is soon late, and the nodes then confirm each other's tips. A node whose events are not ordered forwards its members' actions (`ShunnedNodeTest`).

**The cause.** Nobody answers a poll while rounds are quick. And the node has built on far more than it can soon hand out, which matters most: in the simulator a branch of half a pledge did nearly as much harm,
one of three payloads cost ten rounds, and one of one payload none. So neither a reserve in the pledge nor polls in quick rounds would help much.

**The attempt, which was undone.** At 1e13e98f, with `SideBranchTest`, a node built on only about one payload of a creator's that few others had built on, from the bottom of its chain. That stopped one liar, though not two.
But it left honest nodes out for good ([order-17](order-17-left-out-for-good.md)), which is worse. To take a chain whole once its bottom is old mends that, and lets the liar through, since it chooses its events' rounds.
That was not built.

**Two more attempts.** Both were measured with that `SideBranchTest`, under three seeds. Its branch must now be of long posts: with its many short items, the limit of [order-15](order-15-well-signed-junk.md) seems to stop the liar, and the gap was 5 rounds.

| | Longest gap in which a peer did not build on the node, in rounds | |
|---|---|---|
| As it is | 26, 26, 26 | |
| Polls, and ancestors from the bottom up, in quick rounds too | 24, 26, 26 | No help. Not kept |
| The undone rule, counting only payload | 5, 10, 9 | It fails `PassedOverForAWhileTest`: a busy honest node is left out with no liar at all. Nor does it look at what a second liar builds on. Not kept |
