# 181. Compile less

**The problem.** Fifty seconds after its start a node still gave a quarter of a core to the optimising compiler, just when a peak
needs it. A flight recording showed why: it inlined up to 15,000 bytes into one method, and compiled many of them twice.

Four nodes ran together, each with other options, at 12,000 actions a second on a busy machine; twice. Seconds of processor time:

| `InlineSmallCode`, `FreqInlineSize` | Compiler, from the start | Applier and replica, in the last 17 s |
|---|---|---|
| the JDK's 2,500 and 325 | 15.9 and 16.8 | 4.5 and 4.9 |
| **600, 100** | 8.0 and 7.6 | 4.4 and 4.5 |
| 600, 50, six levels deep, fewer loop passes | 6.6 | 4.2 |
| 300, 35, four levels deep, fewer loop passes | 5.3 | 5.0 |

The second row is now the default: it has most of the gain, for two options.

**64 nodes on 32 cores** ([140](140-more-nodes-than-cores.md)) still miss a p99 of 1.5 s, with 4.1 s where they had 9.7. The load
meets 64 cold JVMs with under half a core each, and the backlog takes 10 to 20 s to clear. These runs lasted 25 or 30 s, once each,
with the usual command. Each group shared a machine.

| Commit | | p50 / p99 ms |
|---|---|---|
| `d6ed0f5` | as in 140 | 2,343 / 6,423 |
| | the optimising compiler for everything, inlining little | 2,703 / 7,012 |
| | a young generation of 200 MB in huge pages, touched in advance; profiling cut short | 1,122 / 4,555 |
| `c58dc78` | **much the same with 128 MB and no huge pages, and 5 s idle before the load** | 1,303 / 3,867 |
| | with 200 MB and huge pages | 1,286 / 4,080 |
| | that, and an event every 170 ms instead of 116 | 1,237 / 3,375 |
| | 200 MB and huge pages, with the nodes under `nice` | 1,270 / 4,489 |

`nice` (in `cf9ea60`, removed in `5d1746e`) kept the generator on time and gained nothing else. Four runs with it at `cf9ea60`, on a host
that was short of processors, had p99 from 6.8 to 30 s; the worst had only the quick compiler. The slower pace was not taken, on
the strength of one run.

**The JDK's ahead-of-time cache**, trained on a short run, took one node of 64 from 7.5 to 6.3 s of processor time before the
load, and from 5.0 to 5.3 in its first 5 s. It would need a training run in every build, so it was left out.
