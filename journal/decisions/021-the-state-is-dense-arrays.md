# 021. The state is dense arrays, each with a tree and a trailing copy

**The problem.** A root for each block is on every receipt's path. The budget was 8 µs an action and half a core at
40,000 a second, with 2 million members. Meanwhile other threads need proofs at the newest *certified* block, a few behind.

**The choice.** Records are numbered as they are created, so each kind is a dense array under an RFC 6962 tree: no keys
to hash, no rebalancing, and absence is "not below the count". Accounts lie encoded in 96-byte cells of big arrays, which
the collector does not look into. The tree exists twice. The writer hashes into one; the list of nodes that it changed is
later copied into the other, which readers use. That costs 128 MB more and the "certify" column below. A copy-on-write
tree would need no second copy, but would make some twenty long-lived objects for each action; it was not built.

Posts stay on disk in pages of 256, each a whole subtree; only the pages' roots are in memory. For catching up, any aligned
range of records is a subtree that one path proves, and accounts, pages and bodies are separate tables.

**Measured** with `LedgerBenchmark` (see its comment): one ledger, no signatures, members drawn uniformly, which is the
worst case for the tree. `found DIR 2000000 2`, then `run DIR BLOCK SECONDS 10000`, with `-Xmx1500m
-XX:ActiveProcessorCount=4`. All runs were on a shared 32-core machine, and move with its load.

| | Load | Block | Apply, µs | Certify, µs | Cores |
|---|---|---|---|---|---|
| first version (51626b8), first run | 4 | 1,000 / 8,000 | 15.1 / 13.5 | 2.4 / 1.2 | 0.94 / 1.02 |
| the same, a later run | 9 | 1,000 | 11.8 | 1.9 | 0.77 |
| beside it, with `-XX:+UseTransparentHugePages` | 9 | 1,000 / 8,000 | 9.5 / 9.1 | 1.4 / 0.7 | 0.62 / 0.61 |
| huge pages and compact headers, twice | 23, 31 | 1,000 | 10.6, 11.2 | 1.6, 1.7 | 0.68, 0.67 |
| beside those, with prefetching (84e825b) | 23, 31 | 1,000 | 8.8, 10.2 | 1.6, 1.8 | 0.57, 0.64 |
| the same two pairs, without prefetching | 23, 31 | 8,000 | 9.6, 10.3 | 0.8, 0.9 | 0.63, 0.59 |
| and with | 23, 31 | 8,000 | 9.3, 9.5 | 1.0, 1.1 | 0.58, 0.58 |
| final, 60 s, compact headers, no huge pages | 50 to 60 | 2,000 | 11.7 | 2.1 | 0.71 |

10,000 proved reads a second took 0.13 to 0.26 core more. The live heap was 470 to 560 MB.

**Both budgets are missed**, by 10 to 45% in the runs of the final code above; three short runs on 265 million posts, at
a load over 100, gave 13.1 to 14.5 µs and 0.81 to 0.98 core. The wrong guess was that SHA-256 would be nearly all of the
cost. In a flight recording it was about a third of the samples; most of the rest lay on first touches of a tree node or a
record, that is, on cache misses. Touching a block's cells in a tight loop first gained only 4 to 16%, and the first
comparison, which was not run side by side, showed no gain at all. Huge pages gained 20% in one side-by-side pair and 4% in
another. Hashing halves of the tree on two threads would shorten the wait without saving CPU; it has not been tried.
