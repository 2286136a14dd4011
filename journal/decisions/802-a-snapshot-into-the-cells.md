# 802: A snapshot, written into the cells

[800](800-replaying-a-minute.md) chose replaying for an absence of up to 75 s. **On 300 real nodes that lost.** At `b07b5aaa` the 99 restarted nodes opened after 8 to 15 s and replayed at 40,000 to 80,000 a second,
where one quiet ledger does 190,000. Those whose logs were read needed 43 to 99 s more, and certificates stopped in the pause as before.

## Why

The log of a return showed 64 blocks waiting for the ledger, so the link was not the limit. The machines were: from 10 to 40 s after the start, those with two returning nodes had 7.2 of 8 cores busy and 0.25 stolen.

| Cores of a returning node, seconds after its start | 15 to 20 | 25 to 30 | 35 to 40 |
|---|---|---|---|
| The applier, at 7 µs an action | 0.34 | 0.45 | 0.56 |
| Hashing and the disk | 0.26 | 0.48 | 0.49 |
| The compilers | 1.00 | 0.31 | 0.17 |
| Signatures, mostly for others | 0.50 | 0.37 | 0.26 |
| The replica and its links | 0.63 | 0.57 | 0.67 |
| The collector, which also stopped it for a tenth of the time | 0.24 | 0.37 | 0.39 |

The roofline had counted the link and one thread. It should have counted core-seconds: replaying 1.7 million actions takes some 28 there, and each second of that brings 40,000 more.

## What was built

**The limit is a million actions again,** or half an action for each account. A pause of 15 s is replayed, and a restart after 30 is not. The longer trial of replaying went with the old limit; `6e1a21fa` has both.

**Pieces are checked against memory** (`HeldAccounts`). The ledger first undoes its uncertified blocks. A patch is applied to the cells' records, and only those that differ are hashed, staged and written.
A record that has changed since the checkpoint counts as differing, since the disk lacks it.

**Installing overwrites the cells** (`KeptCells`). The new state takes over the old one's arrays, index and cached pages, so nothing is loaded and no fresh memory is touched. The good state still stays until the new one is whole,
which is why the cells are not patched as the pieces come. The root is compared before anybody reads it. If it differs, or after a crash, the state is loaded from the disk as before.

Real: `LedgerBenchmark return FOLDER 42`, 76 MB, one run each under a profiler on a machine at a load of 150. So only the processor's times count.

| | Core-seconds, with the donor's | Samples on the writer |
|---|---|---|
| After [801](801-installing-a-snapshot.md) | 9.6 | 820 |
| Now | **6.5** | 595 |

Simulated as in 800, one seed, the ten nodes were level 13 s after opening at the median, and 19 at worst; by replay it was 16 and 22. Other work had landed in between. They held all history 57 s after their start.
The simulator's returning node still has more of its processor than a real one had.

With ten million members, `return FOLDER 250` in the mix of 801 fetched 898 MB, as much as after 20 minutes. Checking took 12 s and installing 5.6, against 23 and 28 in [712](712-ten-million-at-the-peak.md). That is one real run each, and this one's machine was less crowded.
With 11 s to open, 57 for the download and 17 for what came meanwhile, that makes **91 s** by arithmetic, and the aim is 90. That node's memory was not measured again.

**Three smaller changes,** none of them timed by itself. Pieces are asked only of peers that have reached the snapshot. A node that is behind checks no signatures for others.
The applier runs ten steps of niceness ahead, where the process may.

## What it costs

The gap is back: 300 MB of blocks and chains, and a third of a core of the applier for a minute. What was written to the disk is now read back only at the next start.

## Next

A pause's return still replays, and its first seconds go on pulling the graph. The blocks between a snapshot and the node's first own round are fetched only after installing.
Gaps are filled on the applier's thread, where each stretch of lines holds up a live block. So are posts, from 15 to 29 blocks behind on: in the simulator that drew the last 45 blocks of the slowest nodes out over 6 s.
