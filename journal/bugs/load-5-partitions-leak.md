# load-5: the runner's partitions healed by themselves

Found by a review.

**How it showed.** Four nodes, split in half for 18 s, linked again across the split. The runner said that P5 was broken. Such links also had no delay.

**Cause.** Only the calls from a higher number to a lower went through the relay, but since `24b8204f` the other end calls too, after some seconds.

**Fix.** Every node has a detour to every peer.

**Test.** `LongSplitTest`.

**Cost.** Twice as many ports for the relay. Figures of `bench` between `24b8204f` and this fix, with a partition, or with a restart and `--wan` or `slow`, may be flattered; BENCHMARKS.md says so.
