# core2-2: Receipts were forgotten early when snapshots were frequent

**Found by** a tester of the core, on real nodes. Its script was lost, so that case was not run again.

**Cause.** The index that finds a receipt by its action is a ring of 256 segments, and every checkpoint used one up. It reached back 33 million actions only if each checkpoint came for its 131,072 actions. In a quiet network, or with a low `snapshot-blocks`, it reached back 256 checkpoints.

**Fix.** A checkpoint saves the open segment, and closes it only when the position passes a multiple of that number. A start reads it back. The stored format is the same.

**Test.** `StorageTest.checkpointsWithFewActionsDoNotUseTheRingUpNorDoRestarts`. Its first form passed without the fix: a segment replaces only the buckets that it uses, and with one action a block that was one in 1,024. With 16 it was seen to fail.

**Cost.** Each checkpoint writes the open segment again, which is about a megabyte at most.
