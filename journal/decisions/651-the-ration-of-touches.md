# Who may touch the trees

A liar's events can be full of actions that each need another page from the disk.

| Option | Against it |
|---|---|
| A token bucket in the state, of which a co-op takes half of what is left, as for rows | Twelve lying co-ops leave nothing, and there may be 99 |
| A fixed part for each node, and a pool for whoever comes first | The liars empty the pool, and the busiest honest node needs more than a 300th |
| Count the pages that were really read | That depends on each node's cache |
| **Before the block: equal parts by node, then co-op, then account, with the unused shared out** | A pass over the round's actions, 5% of the applier's time |

It has no state, and only leaves actions out. So a block's body runs again without knowing who carried what.

10,000 a second would be too few: `triple.json` needs about 12,000. It is 24,000.

In the fair order a batch with 256 references would never fit a node's part during an attack. Letting every node's first action in would let 99 liars in with 257 touches each. So one node a block, in turn, has its largest let in.

## Under attack

Real: `LedgerBenchmark -Dliars=99`, the peak's mix at 40,000 a second, beside 47,500 joins a second of random members and spaces. Four cores of a quiet machine, three runs.

| | A block, median, ms | p99 | All threads, µs for each honest action |
|---|---|---|---|
| No liars | 28, 30, 31 | 51, 51, 47 | 18.4, 18.5, 19.2 |
| 99 liars | 59, 59, 61 | 113, 118, 120 | 49.2, 49.3, 50.6 |
| The same, with no fetch at admission | 56, 58, 58 | 107, 104, 104 | 36.4, 35.8, 34.4 |

The attack adds 70 ms to a block's p99. No whole network was run under it.

**Fetching at admission gained nothing here, and cost half a core,** since most of what it fetched was then left out. But the files were in the system's cache, and a full block's pages are fetched side by side before it is applied anyway.
It stays, for states that outgrow that cache, on threads that get only spare time. A cold disk was not measured.

## Limits

- A row with a reference of its own costs a touch. Two million such wages take 85 s by arithmetic; without references they cost 7,800 touches.
- A motion whose time has come is written down for eight accounts a block, since each may change thirty trees that no action named.
