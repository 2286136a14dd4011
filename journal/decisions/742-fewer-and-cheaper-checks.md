# 742: Fewer and cheaper checks

**The problem.** The median of 300 real nodes gave 0.40 core to others' signatures and 0.30 to its links ([691](691-version-2-on-three-hundred-real-nodes.md)). It checked 55% of the actions, where 34% is the least.
The aim was to halve these, with the door, the log, the collector and the compilers. **That is missed: the sum fell by a fifth.**

| Median of 300 real nodes at the peak, one run each | Checked | Signatures | Links | Door | Log | Collector | Compilers | Sum |
|---|---|---|---|---|---|---|---|---|
| In 691 | 55% | 0.40 | 0.30 | 0.06 | 0.04 | 0.08 | 0.07 | 0.95 |
| With this entry, and many other changes | 39% | 0.27 | 0.27 | 0.05 | 0.05 | 0.06 | 0.08 | 0.78 |

With a third down they checked 61%, where it was 70%.

## Who checks

A node kept a duty for each creator, and took it up after three of its events had lacked vouchers. On busy hosts some creator has always just stalled. Its events come five rounds late, and hardly anybody checked them,
since their round was already certified. So every node went on duty for that creator, for over 3 s, and gained nothing. We had guessed at slow vouchers; a trace showed 84 to 100% of them in time.

Simulated, 100 nodes at 20,000 a second, one run each. The share that is checked, and in brackets that which is checked only when it is due:

| | Quiet hosts | Busy hosts | A third down |
|---|---|---|---|
| Before | 40.8 (0.00) | 54.1 (1.37) | 56.1 (0.00) |
| One spare voucher for three | 38.6 (0.03) | 52.2 (1.77) | |
| And a duty that is slower to begin and lasts 1 s | 36.8 (0.24) | 46.2 (3.56) | |
| **One stretch of the ring (`Duty`), two spares, late events checked** | 36.7 (0.02) | 40.5 (0.33) | 53.5 (0.06) |

The p99 went from 610, 811 and 1,098 ms to 602, 803 and 1,090. What is trusted, and when, has not changed.

## What a check costs

Real, on a crowded AMD EPYC: µs of the thread's time, medians of 500, with the second-level cache emptied before each.

| | AVX-512 | AVX2 |
|---|---|---|
| Each of 128 together | 11.1 | 19.3 |
| Each of 384 | 9.0 | 16.5 |
| 8 by the library | 408 | 414 |
| 12 together | 353 | 503 |
| 8 in lanes | 211 | 462 |
| 8 in lanes, with their keys' tables kept | 142 | 253 |

- Actions now gather for 27 ms or until there are 384. The simulator does not model that delay of a vouch.
- Events cannot wait, and come about nine at a time. Each of the roster's keys now has eight tables, so 28 doublings do for 252. That is 8 MB. [630](630-signatures-in-batches.md) had dropped tables that gained a fifth.
- The first checking thread is no longer humble: on full machines it starved, and every peer must check what is not vouched for. Its helpers stay humble, but no longer yield between batches. Neither was measured by itself.

| Cores, real | Links | Signatures |
|---|---|---|
| `PeerCostsBenchmark` on four crowded cores, 40% checked, one run: before | 0.36 to 0.38 | 0.29 to 0.30 |
| With fuller batches, the tables and [741](741-links-that-survive-a-slow-peer.md) | 0.32 to 0.33 | 0.23 to 0.24 |
| One real node among 299 played ones, on a quiet machine, with 741, one run | 0.35 | 0.54 |
| With all of this entry, two runs. Each of the three had other options for the collector | 0.31, 0.30 | 0.45, 0.42 |

The last two rows suggest that this node checks nearly everything. Played nodes never step in for a late voucher, so it may always be a few short. That was not looked into.

## Packets

A real node sent 6,500 packets a second, of which some 4,200 had data. Clearing `TCP_QUICKACK` after each write, so that the next event carries the acknowledgement, saved 2% of the packets on loopback. It was not kept.
In the real stacks TLS is a fifth of the links' time, the kernel a fifth, and decoding a sixth. Going round Netty's TLS handler was not built.

## The collector

That one real node, with a heap of 4 GB and 500,000 members, for 30 s of the peak. One run each; where there are no cores, the run was cut off before its report.

| | Pauses in 25 s | Median, longest, ms | Cores | Modelled p99 |
|---|---|---|---|---|
| G1 as shipped | 16 | 22, 30 | 2.63 | 909 |
| G1 with 200 MB young, before this entry | 81 | 11, 28 | | |
| G1 with 1.6 GB young and one survival, likewise | 10 | 30, 41 | 2.70 | 885 |
| Generational Shenandoah | 24 | 0, 8 | | |
| ZGC | 23 | 0, 3 | 2.66 | 1,270 |

Only 0.5 GB was live. Then twelve of the 300 real nodes had each other choice, in one run:

| Medians at the peak | Cores | The collector's | Time paused |
|---|---|---|---|
| **G1, 4 GB.** It stays | 1.84 | 0.06 | 1.9% |
| G1, 2.5 GB | 1.90 | 0.12 | 3.9% |
| Generational Shenandoah | 2.08 | 0.15 | 0.0% |
| ZGC | 2.10 | 0.10 | 0.0% |

Those without pauses applied their blocks no sooner. A restart there spends 5.5 s before the node's own code, and the smaller heap started 3 s sooner. So that is the touching of the heap, which a background thread
could do instead; that is not built. Loading classes is a small part of a start, so the ahead-of-time cache was not tried again ([181](181-compile-less.md)).
