# 140. More nodes than cores

**The problem.** 64 nodes on 32 cores should have a p99 of at most 1.5 s. At `1bac834` the run collapsed
([043](043-no-warm-up-and-what-overload-showed.md)). **It now finishes, and the goal is still missed, by six times.**

    ./commons bench workloads/steady.json --nodes 64 --wan --rate-factor 0.25 --member-factor 0.02 --state-gb 0.01

**What a node costs.** There is under half a core for each. These are the busiest node's first 20 s, with `--real-nodes 1
--time-factor 0.2`, once each, on a busy machine. The JVM's options went in by `--node-java-option`.

| Compilers | Collector | Event, ms | Cores | Of which compiling | Of which links |
|---|---|---|---|---|---|
| usual | G1 | 58 | 1.26 | 0.51 | 0.20 |
| C1 only | G1 | 58 | 1.06 | 0.03 | 0.38 |
| C1 only | serial | 150 | 0.69 | 0.03 | 0.24 |
| C2 only for the JDK's ciphers and hashes | serial | 150 | 0.67 | 0.09 | 0.14 |

The guess was that C1 alone would save the whole cost of compiling. It gives much of it back: only C2 uses the processor's AES and
SHA instructions, and without them GHASH, SHA-256 and AES were a third of the profile's samples.

**All 64**, at `346bd95` on a quiet machine, with the serial collector and `--time-factor 0.3`, once each. All kept every promise
and gave nothing up.

| Compilers | Event, ms | p50 / p99 ms |
|---|---|---|
| C1 only | 150 | 11,665 / 19,923 |
| C2 only for ciphers and hashes | 120 | 7,340 / 11,928 |
| the same | 150 | 6,226 / 11,272 |
| the same | 180 | 9,110 / 14,746 |

A still slower pace cannot be the answer: with no cost for processor time at all, the simulator's p99 at 64 nodes is 917 ms at
100 ms an event, 1,104 at 140 and 1,379 at 180 (`--scenario peak --peak-seconds 4 --set eventMillis=N --set stragglerMillis=0`).

**The choice** (`bench.Crowding`). With 32 nodes or more and under a core for each: the serial collector, C2 only for ciphers and
hashes, and the usual time between events multiplied by the nodes per core. The report states it. The command above, at `caca8bc`,
once: nothing given up, every promise kept, p50 1,704 ms, p99 9,699 ms. Only 4,256 of 20,000 actions were receipted in the first
10 s, and the backlog took until about second 30. From then to second 90 there were 9,000 retries, against 99,000 before, and in
the last 10 s another 21,000: even warm, the machine has nothing to spare.

**Not known.** The usual options were not run again on 64 nodes, so some of the gain may be that of
[095](095-overload-and-the-retry-storm.md). A larger young generation (nodes were stopped 5% of the time) and the JDK's
ahead-of-time cache were not tried. A warm-up was left out on purpose, since it would change what is measured.
