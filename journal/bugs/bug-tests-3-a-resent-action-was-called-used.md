# tests-3: An action that was sent again got "already used" in place of its receipt

**Found by** CI, once, in `RecoveryTest.nothingIsLostWhenEveryDiskIsReplacedInTurn`, at a load of 200 on 32 cores. The answer is true, but the receipt was still to be had.

**Cause, as far as it is known.** Since a new disk [listens for 15 s](bug-attack5-2-a-copy-from-a-backup-signed.md), the action's block is released before the test asks, so nodes search the shards for it. That search gave up after a second. In nine reruns it never did, and the twelve searches that were timed took 41 to 241 ms. So the limit is the likeliest cause, but was not shown to be it.

**Fix.** For an action that is sent again, the search may take ten seconds. Only a node that has just taken a snapshot makes it. A read of shards that fails still ends in "already used".

**Test.** `ArchiveReadsTest.alsoIfTheSearchTakesSeconds`, seen to fail with the old limit. `RecoveryTest` is unchanged.
