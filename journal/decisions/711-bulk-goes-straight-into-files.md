# 711: Bulk goes straight into files

On 300 real nodes the ledger's disk took 0.23 core at the peak. Of its own thread, 62% went on RocksDB's log and memory tables, and 20% on merging lines. The aim was 0.07.

| Option | Against it |
|---|---|
| Append-only files of our own | They need checksums, pruning, an audit and a recovery that agrees with RocksDB's. Not built |
| RocksDB without its log | Every sync must then flush every table. Not built |
| **Sorted files that RocksDB takes over** | Such a file is durable before the rest of its write. So it suits only tables that are found through another: bodies, sheets of lines, and the accounts' log |

Long blocks wait in memory until the next sync, so that they fill a file. At the peak a killed process therefore loses up to 2 s of blocks, as a loss of power always did. The event log still has their events.
Lines are now merged by one radix sort. Syncs and checkpoints count a block for at least 125 ms.

Real: `LedgerBenchmark run FOLDER 3333 30 0`, 2 million members, a crowded machine, three runs each in turn. The changes were not timed apart.

| | Before | After |
|---|---|---|
| The disk's thread, cores | 0.078, 0.079, 0.100 | 0.070, 0.062, 0.063 |
| RocksDB's threads | 0.075, 0.087, 0.056 | 0.015, 0.007, 0.006 |
| Bytes written an action, all told | 986, 986, 986 | 557, 559, 566 |

That is 47% of the time, so about 0.11 core on those real nodes: **the aim is missed.** What is left: merging lines 30%, posts' and pages' keys through RocksDB 32%, the files 18%, merging accounts 17%.

**A surprise.** RocksDB's own log showed it writing each finished file once more, when the last snapshot from before it closed. At the peak that begins after three and a half minutes, so short runs never see it. `bottommost_file_compaction_delay` stops it.

With ten million members and the everyday mix, over 10 million actions, an action has 1,169 bytes written, where it had 1,679. About 660 are the state's: 395 for trees' pages and 49 for spaces by RocksDB's log, and by estimate 213 for accounts.
