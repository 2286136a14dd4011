# What the lines cost

Applying is on the path of every receipt, and the aim was at most a tenth more processor time for one node of 300.

**The ledger alone.** `LedgerBenchmark run FOLDER 4000 20 0`, 2 million members, two cores of a busy machine, in turn:

| | µs an action | Cores |
|---|---|---|
| Before | 6.6, 5.8 | 0.61, 0.54 |
| Lines in a step of their own ("Chain every account's lines into its record…", `e47738e4`) | 7.9, 7.6 | 0.71, 0.67 |
| Before, again | 5.6, 5.5, 6.2 | 0.52, 0.52, 0.60 |
| In the slices that hash the accounts (`6d7bf7ba`) | 6.4, 6.1, 7.8 | 0.59, 0.56, 0.72 |

The step of its own looked each account up twice more, on the one thread; a profile gave that as much as the hashing. In the slices the record is at hand.

I first read paying 2 million as 45% dearer. But the runs before had been held by the ledger's pace and paid fewer. Where both paid all, it was 17.4 and 19.0 core-seconds before, and 16.6 to 22.8 after.

**One node of 300.** On a quiet machine, three runs each in turn: `134a4b10`, against it with `e47738e4` and `6d7bf7ba` alone.

    ./commons bench workloads/peak.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 2 --time-factor 0.3

| | Before | After |
|---|---|---|
| Cores | 2.67, 2.67, 2.80 | 2.99, 3.03, 2.82 |
| of them, applying and hashing | 0.30, 0.33, 0.33 | 0.42, 0.42, 0.38 |
| the ledger's disk thread | 0.11, 0.07, 0.07 | 0.10, 0.10, 0.09 |
| RocksDB's compaction | none | 0.07, 0.07, 0.05 |
| p99, ms | 971, 963, 995 | 1,049, 1,024, 987 |

**That is 11.9% by the medians, and misses the aim.** The rows above explain 0.19 cores, or 7%; the rest is in threads that the change does not touch. By RocksDB's log of the ledger alone, the lines' files are only moved, and one compaction of
the accounts takes 2.2 core-seconds: just that row. So the longer accounts reach their first within the 36 s of this peak. A longer run would have some before the change too, but none was made.

**Getting some back.** The open block's records were in a `HashMap<Long, …>`. With open addressing (`d2365533`), the ledger alone took 0.60, 0.50 and 0.52 cores, against 0.60, 0.57 and 0.53 without,
and 0.50, 0.46 and 0.47 before the lines. The machine was overloaded then. The node of 300 has not been measured again.
