# 701: Applying with less work

On 300 real nodes applying took 0.70 of a core at the peak ([691](691-version-2-on-three-hundred-real-nodes.md)). The aims were 6 µs an action without the disk, a block in a third of the time, and 165,000 actions a second.
**An action now takes 28% less, but the first two are missed, and the third is not shown.** No format changed.

All figures are real, from `LedgerBenchmark run FOLDER 4030 12 1000`: 2 million members, the peak's mix, four cores of an EPYC, a node's JVM options.
The benchmark now has 250 events in a block, read three blocks ahead, and numbers that come out of order. It is then about as slow as a real node: 7.1 µs on the applier against 8.5 to 9.8, 3.7 to 4.3 on its workers against 4.8, and 1.5 for fetching ahead against 2.6.

## Before and after

`03dea6fc` and this work, three runs each in turn on a quiet machine. They are short, 19 s with the warm-up, so the compiler was still at work on the same four cores.

| | Before | After |
|---|---|---|
| The peak: µs an action on the applier | 7.9, 6.7, 7.4 | 6.3, 5.5, 6.8 |
| With its workers and fetching ahead | 14.0, 12.2, 13.6 | **9.7, 8.7, 10.5** |
| A block of 4,030, median ms | 37, 31, 34 | 32, 28, 34 |
| The everyday mix at 8,000 a second: the same sum, µs | 23.8, 22.8, 23.2 | 15.9, 15.1, 17.5 |
| 165,000 offered: wall µs an action, to apply and certify | 6.4, 6.2, 6.1 | 5.8, 5.1, 6.2 |
| Thousands reached, on a thread that also makes the actions | 123, 127, 127 | 136, 152, 126 |
| Two million wages, second month, s | 9.2, 8.2, 9.8 | 6.6, 6.6, 7.4 |

165,000 a second needs 6.06 µs, so it is just at the limit. **A block is hardly quicker,** since most of the gain is off the applier's thread.
That thread is idle or without a core for 1.8 µs an action, where an even split of the hashing would leave 0.6. The cause was not found; in a profile it takes few branches itself.

## What each change gained

Processor µs an action. The rows of a group ran side by side, once, on a machine at a load of 60 to 85. So compare only within a group, and take 0.2 as noise.

| | Applier | Workers | Fetching ahead | Sum |
|---|---|---|---|---|
| Before (`03dea6fc`) | 7.14 | 3.73 | 1.48 | 12.4 |
| Records go back into their cells after each wave, with no lock | 6.67 | 3.73 | 1.36 | 11.8 |
| And varints without loops, and pages of numbers that know their length | 6.55 | 3.60 | 1.38 | 11.5 |
| | | | | |
| The same again | 6.95 | 3.85 | 1.36 | 12.2 |
| And the body written in the wave, fewer copies in the tree, and trees' pages loaded at the start | 6.32 | 3.14 | 0.02 | 9.5 |
| And pages read and linked in plain loops | 6.17 | 3.21 | 0.03 | 9.4 |
| | | | | |
| That, with the receipts' leaves hashed beside the state | 6.25 | 3.11 | 0.03 | 9.4 |
| And waves of 16 instead of 64 | 5.91 | 3.18 | 0.03 | 9.1 |

- **Fetching ahead ends only while all pages fit in 128 MB.** Those of 2 million members take about 100 MB of heap, from the start on. Ten million do not fit, and pay for it as before.
- A row of a pay run took 2.97 µs on the applier and 1.91 beside it. With its id and salt hashed beside the state, 2.36 and 2.45.
- To decode and encode an account with two keys took 1,379 ns, and without two streams 687.
- The applier took the readers' lock nine times a block, and now once. Threads that fetched ahead held it at the lowest priority.

## The roofline

| SHA-256 by the JDK, in a loop | Up to 55 bytes | A node, 65 | Four children, 129 | 1 KiB | One bare compression |
|---|---|---|---|---|---|
| ns | 78 | 127 | 170 | 774 | 55 |

A line from memory takes 16 ns when many are asked for at once, and as long if six lie in one page. So no layout of the tree by pages would help.

An action needs some 12 nodes, two hashes for each of 1.15 accounts, 1.85 lines, a receipt's leaf, and its part of the body and of the trees' pages. By estimate that is **2.4 µs of hashing, and 0.3 of misses.**
The rest is spread thin. Of the applier's 6 µs, decoding and encoding accounts take 0.7, quotas 0.7, lines 0.7, and joins and roles 0.5, which is 10 µs for each.

## What gained nothing, or was not built

| | |
|---|---|
| The workers' spinning and waking | A wrong guess: 3% of their time |
| Two or four digests in turn, so that the processor overlaps them | 139 and 142 ns a node, against 130 |
| Touching a wave's co-ops ahead | 6.12 against 6.10 |
| Other instructions for the JVM's prefetch on allocation | 6.57 and 6.91, against 6.61 |
| The JVM's default inlining | 5.69 against 6.25, but the compiler took more than that back in a run of 24 s |
| Four children to a node | 0.6 µs by estimate, for paths half as long again, and a second kind of proof in every client |
| One bare compression for a node | 0.8 µs by estimate. WebCrypto cannot check it |
| A path for plain transfers that works in the cell | 1.7 µs by estimate, the most that is left. It would repeat the rules of numbers, keys, quotas, credit and claims |

## The ration of touches

It stays at 24,000 a second. `triple.json`'s joins and roles need 12,000, and 19,800 if every member has more roles than a record holds. At 120,000 a second the benchmark had no action left out.
