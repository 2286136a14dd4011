# A node that starts again

**The problem.** On [300 real nodes](v4-where-the-time-goes.md) receipts once froze for 9 s when 99 nodes started again, each beside a running node that every round needed. And a returning node hardly gained on the peak:
the last of 81 answered after 148 s, and with ten million members a cold restart served after [110 s](v4-a-cold-start-and-the-full-size.md).

All figures are real. Those from four cores shared them with the runner and its played peers, on a busy machine, and are one run each.

## The second freeze did not come again

A review's first suspect was the starting neighbour. `lab/neighbour` gives one real node of each of two networks of 300 the same eight cores, and takes those away for 60% of the time. One node is needed, and has no clients. The other starts again at the peak.

| Three runs each, in turn, on a quiet machine | Before (`0d0e3a937`) | With the first three changes below |
|---|---|---|
| The needed node's rounds in the 8 s before the start, doubled | 98; 126; 110 | 112; 106; 122 |
| Its rounds in the start's first 16 s | 105; 107; 103 | 108; 105; 108 |
| The other's state loads in, s | 14.2; 8.2; 10.1 | 5.6; 6.7; 6.7 |
| It votes after, s | 16.7; 15.8; 16.3 | 15.0; 18.2; 15.6 |

**A start by itself freezes nothing.** Nor did it on 300 real nodes at `334dfbe71`, with or without a throttled tenth. With it, rounds went from 300 to 450 ms to 370 to 530, until the first returners voted and seats were spare again.
So the freeze of `05bcfe97` has no proved cause. The review's fix, to load on two threads, was not built: on a throttled host the load begins only after others have begun to vote.

## Where a start goes

The 81 returners of 300 real nodes at `334dfbe71`, with two million members. Their replicas ran after 4.3 s, and they voted after 7.8.

| Seconds: median, and p90 | | What holds it up |
|---|---|---|
| The JVM, the store and the log, and the graph | 0.7, 1.5 and 1.7 | Cold code. In a profile no step takes over a core-second |
| Loading the state | 9.7, 14.8 | It is some 7 core-seconds. **Its threads waited for a core two to five times as long as they ran** |
| The snapshot | 12.5, 16.1 | 129 MB on what gossip leaves of the link. Then some 3.5 s to install, which takes 0.9 on idle cores |
| Replaying | 19 at the median | 76,000 actions a second against 40,000. The applier takes 7.8 µs for each, and waits for a core for 0.3 of the time |
| **It serves after** | **41, 64** | The last took 100 |

The compilers take some 20 core-seconds of that, more than any work of the node's own. No method takes over 0.7 s, and three tenths go to compiling a method again.

## The changes

| Change | Why | By itself |
|---|---|---|
| **No blocks are fetched while the state loads** | Each returner took 43 MB from the needed nodes, just when no seat was spare, and its snapshot then skipped them all. The load no longer counts as being stuck either | 300 nodes: 43 MB became 0 |
| **The state loads at the ledger's priority, and so does the common pool work** | The applier waits for that pool, which even on healthy nodes ran for 135 ms a second and waited for 301 | With the first: the table above. On four cores 7.0 and 7.3 s became 4.7. **On 300 nodes no gain showed** (10.7 s for 10.3), in a build whose collector and checks took more |
| Old posts wait while the ledger replays | They are stored on the applier's thread | Four cores: 12 MB of them before it was level, for 21. No time gained |
| **No signatures are checked ahead in the rounds of the log** | Those come as blocks. But a node finds that out only after seconds, and had checked them without vectors | They took about a core-second of each start among 300, and 5.6 where ledgers had lagged at the kill. Not measured without them |
| **A replay's pages are read ahead** (`ReplayPrefetch`), unless all fit in memory | See below | |
| The check of the founding posts rests while a node is short of time | It took 70 to 100 ms a second of a starved node | Not measured |

## Ten million members

`ReturnBenchmark` with the members of `full-size.json`, among 31, with `--node-memory-gb 8`, on four cores. The node was killed for 3 s, and came back into 20,000 actions a second.

**It showed the 110 s.** The state loaded in 17 s. Then the ledger replayed 13,000 to 23,000 actions a second, and had gained nothing after a minute. A round's pages of trees are read ahead as its events come, and a fetched block has no events. So the applier read
each page itself: that was a quarter of its processor time, and it ran for only 55% of the time. Reading them ahead had been tried and dropped, on a ledger whose files were in the cache.

With it the ledger replayed 23,000 to 29,000 a second, and was level 47 s after its state had loaded. **The pair proves little:** the second run had G1 for Shenandoah, and a machine at a load of 200, on which the state took 45 s to load and the played peers sent less.
The readers take a quarter of a core. The aim of 30 s is missed: the start takes some 45 core-seconds until the state is loaded, and the applier still takes 20 µs or more for an action of a member with guardians.

## Tried and dropped

| Idea | Result |
|---|---|
| Testing the vectors only once the state is loaded (`096c66830`) | A start alone took 27.8, 29.4 and 23.4 core-seconds, against 32.5, 27.1 and 25.2 |
| No delay in profiling what the cache's training had not seen | The same time to serve, and 17 core-seconds of the optimising compiler for 13 |
| Shallower inlining, fewer passes over loops, or no traps | A replay in a cold JVM took 5.0 to 6.1 s of that compiler, against 4.8 to 5.7 |
| **Ten times the thresholds of that compiler** | 3.1 s, and the replay no slower, in one run. **Worth trying next.** It was not taken, since nobody has measured the code that a node of 300 runs once a round |
| Fetching the snapshot while the state loads | Not built. It is then older by the load's time, which must be replayed. By arithmetic that gains nothing with two million members |

## What stands in the way

The time to serve is the snapshot's end, plus its age times 40,000 / (R − 40,000), where R is the rate of replaying. One thread sets R, and a throttled host halves it. Such a node gains nothing until the load falls, whatever its start costs.
That is n-32. `ReturnOnAThrottledHostTest` shows it among four simulated nodes, with a light load and ledgers slowed to match, and is expected to fail: on half a core the returner's lag grows from 113 to 164 blocks in the last five seconds.

The simulator shows it too. Among 61 on shared hosts, with the faults of `crashes.json` at seconds 10, 70 and 90 and 100 s of the peak, seed 2 breaks P6. It looks like a stall in fetching lines, and is none: two returners were level only a minute
after the load had ended, and then filled in three skipped blocks' lines a second. 125 were left when the 120 s were over.
