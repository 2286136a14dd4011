# 022. Blocks go to disk at once, the state at checkpoints

**The problem.** The state must survive power loss and start within 10 s at 265 million posts, without the disk on the
receipt's path.

**The choice.** Only certified blocks reach the store, in order, on one thread of their own; until then they are read from
the queue. Each block's changed records are kept as one packed run. Every 2^17 actions the writer hands that list over,
which copies no record, and the disk's thread merges it and writes it as one atomic batch. A start loads the last checkpoint,
checks it against that block's state root, and replays the blocks since.

| `LedgerBenchmark run DIR 2000 60 10000`, side by side, load 50 to 60 | Cores | Longest certify |
|---|---|---|
| a checkpoint at every block (`-DactionsPerCheckpoint=1`), so no replay | 0.85 | 44 ms |
| **every 2^17 actions** | 0.71 | 15 ms |

The gap is smaller than the 0.47 core that two random puts for each action had suggested. The first interval was 2^18; starts
after a crash then took 6.1 s, and 9.2 s under a profiler, so it was halved.

**Founding** writes RocksDB's sorted files directly, and each node takes them in as hard links. 2 million members and 2 GB of
posts took 18 s (`found DIR 2000000 2`, 8 processors) and 2.6 GB; a first start on them took 2.3 to 5 s.

**At 265 million posts**, with bodies of *one byte* because the disk was shared (`-DbodyBytes=1 ... found DIR 2000000 0.265`;
16 GB instead of about 65): founding took 129 s. The first start took 6.4 s, and two starts after a crash, with nearly a whole
interval to replay, 8.2 and 7.5 s. The machine's load was over 100, and the page cache was warm. The live heap was 610 MB.
Full-sized bodies and a cold cache have not been run.

`NaiveTwinTest` cuts the power of a simulated disk at random, while certificates and the disk lag. RocksDB itself has been
tested here only against a process that dies, not against lost writes. Until it is pruned (062), an erased post's body
stays in the block that carried it.
