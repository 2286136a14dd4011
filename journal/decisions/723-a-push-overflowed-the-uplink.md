# 723. A push overflowed the uplink

**The run** of [721](721-a-release-rate-without-memory.md) and [722](722-a-round-as-long-as-its-jitter.md) on 300 real nodes, together with a cheaper node, gave up nothing in the faults of `crashes.json`. It was one run, and some waits still took 56 s.

| Real, p50 / p99 in ms | The healthy peak | 99 killed |
|---|---|---|
| A round | 136 / 202 | 541 / 906 |
| A trip beyond the quickest | 11 / 150 | 23 / 384 |
| Until an event carries an action | 89 / 242 | 439 / 1,972 |
| Ordering | 526 / 779 | 2,437 / 2,989 |
| Applying | 61 / 294 | 209 / 483 |
| Certifying | 115 / 197 | 745 / 1,394 |
| Answering | 25 / 143 | 17 / 297 |

**Why 541 ms?** Our first guess was that the fullest event set the round, but all were about equal, at 16 KB. The second was the slowest of 201 hosts. The sockets' counters on eight machines said otherwise:
in the healthy peak 0.1% of the packets were sent again, and in the minute with the fault about 5%, a sixth of the bytes. Near peers, which are pushed to last, lost 3 to 30 times as many as far ones.
So it was the sender's queue. A push gave 3 MB to 200 sockets at once, each within its own window. A lost packet waited for a timeout, the round grew, and with it the next push.

**The mend.** Only 40 ms of a push go to the link at once, and the rest at its rate. The simulator's queues drop nothing, so it shows neither the fault nor the gain. **It has not run on real machines.**

**The healthy rounds were longer than they needed to be:** one election in 200 was late, and each millisecond of a round is four of the wait. The factor of 722 now moves between 1.25 and 1.5, and settles where one in thirty is late.
By arithmetic that saves up to 20 ms a round there. On busy simulated hosts, which have more jitter, 8% are late even at the top of the range.

**`weak-uplink` missed its limit** of 21 Mbit/s again ([698](698-more-traffic-on-a-weak-uplink.md)). A node kept a fifth of its link for its own members, however long the round. It now keeps at most what it uploads in 15 ms.

| Simulated | The busiest node's Mbit/s: the scenario's seeds; seeds 4 and 6 | p50, ms, under seeds 4 and 6 |
|---|---|---|
| Before | 22.1; 29.1 and 26.5 | 1,196 and 1,352 |
| A forwardee's load counts threefold. Dropped | not run; 27.6 and 24.6 | 1,253 and 1,327 |
| **15 ms** | 20.4; 24.9 and 25.4 | 934 and 1,008 |

So the limit holds under its own seeds, and not under all.

**Before these three changes,** simulated with the library, one seed each:

| | p50 / p99, ms |
|---|---|
| `peak` for 5 s, 300 busy nodes | 852 / 1,270 |
| `slow-third` for 5 s, 300 nodes | 1,139 / 1,892; in its last second the p99 was 1.5 s |
| `third-down` for 8 s, 100 nodes | 811 / 1,122 |
| `thin-links` at an eighth of its length, 300 nodes | 688 / 1,180 |
| `rolling` at a tenth of its rate, 31 nodes | 442 / 664 |
| `spike` at 0.4 of its length, 100 nodes | 1.4 s at p99 in its worst second |

None gave anything up. `rolling` and `crashes` cannot be shortened, since a restart is not: their faults then overlap, beyond a third. Two such runs were stopped.

**Four real nodes on one machine,** `steady.json` for 30 s from a cold start, three runs each in turn; p50 / p99 in ms. Runs in brackets lost minutes of processor time to their host.
Version 1 had 133 / 393, 131 / 504 and (148 / 1,950). This code had 128 / 606, (179 / 2,540) and (138 / 823). So the median is level, and **the p99 is not shown to be**.
