# n-60: Up to 80 threads for reads of old history never ended

**Found by** [a run of two hours](../decisions/v4-two-hours.md#the-two-checks-that-failed), in which the nodes' threads grew from 90 to 143.

**Cause.** The two pools had fixed sizes of 16 and 64. Such a pool starts a thread for each task until it is full, though others are idle, and ends none.

**Fix.** They are cached pools, whose threads end after a minute without work. The door's schedulers already limit how many tasks run at once.
To let the fixed pools' threads time out would not do: they take turns, so one read a second would keep all 64 alive.

**Test.** `ArchiveReadsTest.oldReadsThatComeOneByOneShareAFewThreads`, which counts 40 threads without the fix. The two hours were not run again.
