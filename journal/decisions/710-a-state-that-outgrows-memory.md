# 710: A state that outgrows memory

Members within their budgets could make a node hold 3.3 GB beside its heap with 2 million members, and 14 GB with 10 million ([655](655-a-review-of-shards-and-state.md#memory)). The system would then kill every node, at each start too.
All figures here are by arithmetic, and only the last option was built.

| Option | For | Against |
|---|---|---|
| Higher prices | No code | Two devices, two guardians and a rent take about 350 bytes, with the card's copy. Ten million of those are 3.5 GB beside 2.7 of cells, so honest members would be refused |
| Stow a quiet account's access in its tree ([650](650-a-tree-for-each-owner.md)) | Every read is a rationed touch | It bounds nothing by itself: one action keeps an account awake, and three spaces for each member are 6 GB. It needs a rule of eviction that all nodes share, for three tables, and new proofs in three languages |
| Tails in a file, read by calls | No mapped pages count as the process's | Spaces, their hashes and 3.7 million more accounts still pass the limit |
| **Map files beyond a limit** | One place bounds every table. No rule or format changes, and a larger machine simply caches more | Below |

The accounts' cells have a limit of their own, so nothing else crowds them out.

A mapped page that is changed is written back whole. With a record simply continued in its tails, every payment between members with guardians would have written 8 KB, since the card pushes the balance out of the cell.
So a long record's cell now holds its middle, and its tails are written only when they differ.

**Found on the way.** Each chunk of stamps, of 512 KB, took a huge page of 2 MB. That was 48 bytes an account, or 480 MB at ten million. `MemoryLimitTest` failed with 312 bytes an account, and without the limit.

**Not met: that no liar can aim uncharged reads at the disk.** It holds while the machine has room for the whole state: at 2 million members always, and at 10 million until about a third of them have guardians.
Beyond that, where a node used to die, any action that names such an account may read a page, a replay too. A ration would not help, since honest payments need 80,000 such reads a second themselves.
The cure is a format in which a payment needs only the cell: the leaf would hash the access apart, under a salt that payments do not stir.

**A second way to fill memory.** Readers kept a decoded copy of every long record that they had read since the last block, and installing a snapshot reads them all. There are now at most 2,048 (`HotArrayTest`, seen to fail).

**Measured.** Real, one run of `LedgerBenchmark` at the peak, on a crowded machine with memory to spare. Ten million members all had two devices, two guardians and a rent (`-Dguarded=true`).
The process held 6.6 GB of its own, and 2.4 GB of mapped files. The applier took 14 µs an action against 6, probably since each payment encodes and hashes both parties' access again. No machine of 8 GB was tried.
