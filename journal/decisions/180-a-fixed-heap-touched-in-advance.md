# 180. A fixed G1 heap, touched in advance

**The problem.** ZGC, which [091](091-the-collector.md) chose, took up to 0.66 of a real machine's four cores
([097](097-three-hundred-machines.md)). And four nodes missed their p99 of 250 ms.

**What the collector copies.** At 300 nodes each event has two arrays of 300 references, and lives for seconds. So whatever the
young generation's size, the graph is copied once; the aim is that it is not copied twice, and that little else is.

One of 300 at 16,000 actions a second, on three cores of a busy machine, once each
(`--real-nodes 1 --wan --state-gb 0.05 --rate-factor 0.4`). The collector's cores are from 15 s of async-profiler.

| Young generation | Promoted | Collector's cores | Pauses, ms |
|---|---|---|---|
| 2,000 MB | as G1 likes | 0.04 | 200 to 580 |
| 1,400 MB | at once | 0.03 | 170 to 290 |
| 700 MB | at once | 0.05 | 100 to 170 |
| as G1 likes, aiming at 50 ms | at once | 0.09 | 40 to 95 |

**The choice** is a quarter of the heap, promoted at once. A node with under 2 GB or four cores keeps a heap that grows, since it
probably shares its machine.

**The tail was fresh memory.** With that, four nodes at 40,000 a second paused for 6 to 18 ms, and then suddenly for 30 to 80, with
no change of load. A virtual machine is slow to hand out a page for the first time, and every collection promotes into new pages.
One run each, on one quiet machine, at `d6ed0f5`, with BENCHMARKS.md's `short.json`:

| | p50 / p99 / max | Cores | Stopped |
|---|---|---|---|
| as it comes | 118 / 230 / 352 | 2.93 | 1.0% |
| `-XX:+AlwaysPreTouch`, for the nodes and the runner | 101 / 158 / 215 | 2.45 | 0.3% |

The runner's share of that gain was not measured apart. The price is that a node holds all its memory from the start. One of 300
now spends 0.06 core on collecting, where ZGC spent 0.23.

**A wrong guess:** that checkpoints or syncs made the tail. Neither was changed for this.
