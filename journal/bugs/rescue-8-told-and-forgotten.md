# rescue-8: a node that was told that its disk was old forgot that when the epoch ended

Found by reading. It is near [known-2](known-2-an-undeclared-rollback.md).

**How it showed.** In the simulator a machine is rolled back, and a peer shows it a newer event of its own. The epoch ends before it may sign, and in the next it says that it is a witness. In a stall it would go on from its disk.

**The cause.** Each epoch's guard began with what the disk had said at the start.

**The fix.** It begins with what the last guard knew. A restart in the new epoch, before the node has signed, still forgets it; that is known-2.

**The test.** `ComingBackTest.andDoesNotForgetThatWhenTheEpochEnds`, which fails without the fix. It is the first case.

**The cost.** None within the bound.
