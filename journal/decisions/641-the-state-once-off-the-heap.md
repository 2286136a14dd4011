# 641: The state once, off the heap

Two million members took 650 MB of heap, and every tree was there twice. The aims were ten million in 7 GB, at most 1,000 bytes of the state's writes an action, and 6 µs an action.
**Memory is met, and writes just. The time is not: it is about what it was.**

All figures are real, from `LedgerBenchmark run FOLDER 4000 SECONDS 1000`: the peak's mix and skews, 2 million members, four cores of a 2.6 GHz EPYC, a node's JVM options.

## What each change gained

| | Processor µs an action | Applying + certifying a block, ms | Live heap, MB |
|---|---|---|---|
| *A quiet machine, three runs each in turn* | | | |
| Before (`3c7b3990`) | 14.5, 15.1, 15.9 | 23 to 29 + 3.6 to 4.1 | 651 |
| With cells, undo log, waves and the log (`9eb8deaa`) | 14.6, 12.6, 15.9 | 27 to 35 + 1.4 to 1.6 | 160 |
| *A crowded one, one run each* | | | |
| Before | 17.2, and 18.3 under a profiler | 35 + 4.8 | 639 |
| Cells, undo log and waves (`1cb37fc7`) | 18.7 | 53 + 2.0 | 145 |
| And the accounts' log (`64de4527`) | 15.5 | 40 + 1.7 | 153 |
| And salts and cards | 15.2, and 13.2 at a calmer time | 28 + 1.4 then | 158 |
| And the owners' trees (`dd51ef93`) | 16.9 | 48 + 2.1 | 164 |

So only the log saved time, and the quiet runs do not even show that beyond their noise. Certifying is 2.5 ms shorter. Applying is about as much longer, since decoding and encoding are no longer shared out.

## Where the 13.2 µs go

| | µs | |
|---|---|---|
| The tree's hashes | 1.8 | about ten nodes an action. The JDK's SHA-256 takes 155 ns a node here, of which 45 are overhead |
| The tree's memory, and the undo log | 1.1 | misses of the cache, in a virtual machine |
| Leaves, the actions' tree, the body | 1.5 | nearly all hashing |
| Rules, with decoding | 2.2 | |
| Lines | 0.7 | |
| Fetching, encoding and overwriting cells | 1.9 | |
| Certifying | 0.4 | |
| The disk's thread and RocksDB | 2.2 | of which merging lines is 0.5 |
| Compiler, collector, waking threads | 1.4 | |

Hashing (3.9) and misses (1.4) alone nearly use up the aim. The prototype's 3 µs had a SHA-256 of its own in 16 lanes, and no quotas, indexes or posts.
What is left, by estimate: four children to a node, 1.5 µs, for paths half as long again; blocks in files of their own, 0.6; rules that write into cells, 1.
The JVM's default inlining took 12.9 where a node's modest one took 14.0, side by side on one core each.

## Choices

| | Instead of | Why |
|---|---|---|
| A cell holds the record's own compact encoding, and long ones go on in tails | Fields at fixed places | A usual record has 130 bytes, not 192, to hash, write and prove. The rules keep plain records, and version 1's state lies in the same cells |
| An undo log that readers search without a lock | A lock while a block is hashed | Readers would have waited for a tenth of the time |
| Only full chunks leave the heap | All of them | Hundreds of small ledgers share a simulation. An arena zeroes what it gives, which fixes small pages, so the chunks come from `aligned_alloc` |
| The accounts' log is a table of RocksDB with ascending keys | Files of its own | Those would halve its 346 bytes an action, but need checksums, atomic checkpoints and a twin for the simulator |
| The log is kept short by writing one unchanged account for each position, from memory | Merging it from the disk | That would be 3,000 scattered reads a second at ten million, on the thread that syncs blocks |
| Trees' pages are found by hash | Layers for each block | Whoever holds a root sees its version |

**A wrong guess:** that searching the undo log would be cheap. At every level of every block it took 0.05 cores of a busy node. A path now looks up the nearest changed leaf once, and skips the levels below it.

## By the number of members

One run each, on the crowded machine, with a heap of 3 GB, and the owners' trees.

| Members | Founding, s | Opening, s | Resident, MB | Live heap, MB | µs an action |
|---|---|---|---|---|---|
| 0.2 million | 8 | 2.2 | 3,518 | 116 | 17.1 |
| 2 million | 34 | 3.5 | 4,094 | 164 | 16.9 |
| 10 million | 249, with a heap of 5 GB | 22 | 6,612 | 314 | 21.5 |

The last row's machine was three times as crowded as the second's. Before there were trees, ten million were founded in 51 s, and opened in 15 to 18. A first start loads the state twice, since it checks the founding copy.

**Writes,** at ten million members with 30,000 spaces, over 8 million actions of the everyday mix: 426 bytes an action for the accounts, 448 for the trees' pages and 68 for the spaces, so **942**.
That counts RocksDB's files from its own log, and its write-ahead log as much again as its flushes. Blocks, receipts, posts and lines bring it to 1,679.
Compaction of the pages may not have settled, and more spaces will add to it. That run took 29.6 µs an action, with no prefetching.

Four real nodes with ten million members and 150,000 spaces, sharing four cores at 2,000 actions a second, held 6,545 MB at the median and 6,689 at most. One was wiped, and every promise was kept. That run says nothing of waits.
