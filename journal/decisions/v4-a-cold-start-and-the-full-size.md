# A cold start, the full size, and small packets

**The problem.** With ten million members a restart from a cold disk served after [32 to 37 s](v4-a-quick-start.md), against an aim of 15. The full size had never run,
the return with ten million members had only been calculated, and the largest runs had packets of 60,000 bytes.

All figures are real. Unless they say otherwise they come from four cores of a machine whose load was 80 to 190, and whose host at times kept a third of it.

## Where a start's time went

The ledger alone, by `LedgerBenchmark` with `-Dguarded=true`: ten million members after 17.8 million actions, when the cells' log is at its longest. A start reads 7.1 GB.
I had expected the hashing, which is 7 of 42 core-seconds. The start used only two of its four cores.

| Cause | How it showed | Change |
|---|---|---|
| RocksDB read each block of 16 KB by itself | The readers waited 29 s in all for the disk. By arithmetic that is 200,000 reads, or over a minute on a rented disk of 3,000 a second | A range is measured by the files' indexes, and read at once |
| `Gatherers.mapConcurrent` starts no task while it hands on finished ones, and RocksDB pins its virtual threads | Under two of four readers were at work, while the loading thread waited for them | `ReadAhead`: eight ordinary threads, and a window that slides |
| One thread filled all cells and tails | It ran for half of the start | The tails are shared out first, and `Portions` are filled side by side |
| Finding a card's end copied its details, three times for each account | | It skips them |

| Seconds to load the state from a cold disk | Runs | Core-seconds |
|---|---|---|
| Before, one run, with the own blocks | 22.5 | 48 |
| With portions, likewise | 17.7 | 44 |
| And with long reads, the state alone | 14.4; 10.9 | 32; 29 |
| And with `ReadAhead` | 13.5; 13.4 | 39; 41 |
| **In turn, three times: before** | **19.9; 16.1; 13.7** | 41; 34; 30 |
| **after** | **12.5; 9.8; 11.9** | 39; 32; 35 |
| With 0.9 ms added to each read that misses the cache: before | 18.6 | 38 |
| after | 12.0; 11.3 | 36; 35 |

The first four rows were not made in turn, and the machine's noise hides what `ReadAhead` gains. Its profile shows that the loading thread no longer waits for readers, and now
spends a third of its time making the files for tails that do not fit in memory. **The wait fell by a quarter to a third, and the processor time not at all.**

That is why a whole node still misses the aim. In a profile of one among 31 at 20,000 actions a second, the first 19 s took 38 core-seconds: 19 to load, 10 to compile, and 7 for the graph,
which goes first so that the node votes. Among 300 the graph takes more. Then the writer replays at 13 µs an action, since an account with guardians is decoded and hashed whole for each payment.

## Tried and dropped

| Idea | Result |
|---|---|
| Fetching the trees' pages ahead of a replay (`bc24bcd85`) | 64,000 actions took 1.8, 1.7 and 1.8 s with it, and 1.8, 1.7 and 2.0 without. With the slower disk, 2.3 and 2.3 against 2.9 and 2.6. It cost a third more processor time, which is what a returning node lacks |
| Pulling the tails into the processor's cache with their cells | 15.1 and 16.9 µs an action against 14.9 and 15.5, with two million members |
| `fallocate` instead of writing zeros into the tails' files | 1.7 s a gigabyte either way, in a program in C. It would only move the work to other threads |
| More threads, or direct reads, for a first start's checksums | Four threads read 2.0 and 3.6 GB a second, sixteen 3.8 and 4.3, and direct reads 1.5 to 2.2. A rented disk is slower than any of them |
| Loading at the ledger's priority | Not tried. By their weights, twelve such threads would leave the replica half a core |
| An image of the cells | Still not built. It would save about half of the loading, and none of the rest |

## The full size

It first ran at `47cbea541`, on a quiet machine of 32 cores with AVX2, once with 0.2 GB and once with 50. `--node-memory-gb` now also drops the founding state from the cache before the first start.

| | 0.2 GB | 50 GB |
|---|---|---|
| First start, s | 28.6 | 37.3 |
| The node's memory, MB | 8,136 | 8,274 |
| Its disk, GB | 4.4 | 75.2 |
| Receipts a second at the peak | 11,428 | 9,551 |
| A restart amid that collapse has loaded, and serves, after s | 21; 49 | 21; 44 |

**Both collapsed, and gave up 2.4 million actions,** though no answer was wrong. Without `--node-memory-gb` the same population held 30 s of the peak at 737 / 1,036 ms. With it, the node applied a
block in 8 ms and then waited 3 s for the played nodes' certificate. Their one ledger had its founding files as hard links of the node's, so they were dropped from the cache too, and its
writer read each page of a tree itself. Played doors refuse no retry, so nothing recovered. That ledger now has copies of those pages, decodes and fetches on other threads, and certifies ahead of its backlog.
This cause is inferred from those runs, and [the benchmarks](../../docs/BENCHMARKS.md#a-large-state-and-starts) have the newest figures.

### With the played ledger's own pages

One run each, at `05bcfe97` with 0.2 GB and at `78554d0e` with 50, on such a machine. Neither collapsed, so the played ledger was the cause. The host took 199 and 55 core-seconds from them, which may explain why the larger was quicker.

| | 0.2 GB | 50 GB |
|---|---|---|
| Receipts by the peak's end, and their p99 in ms | 2,610,504; 1,475 | 2,613,387; 1,311 |
| By second 140, of 3,641,796 | 3,627,930; 1,442 | 3,561,066; 1,294 |
| The node's applier in the peak, cores | 0.71 | 0.73 |
| The end | Nothing given up, every promise kept | Ended by my time limit, without a report |

With 50 GB the last ten seconds brought 132,000 receipts for 200,000, and nobody has seen why. With 0.2 GB the restart voted after 12 s and had loaded after 27, but **served only after 110 s.** That is far worse than the 32 s among 31 nodes,
and unexamined. A played thread had no rest for 14 s.

## The return with ten million members

`ReturnBenchmark` with `--member-factor 5`, among 31, one run. The node missed 47.9 million actions, and **its snapshot took 1,092 MB**, where two million members had needed 236.
It found nothing wrong: the snapshot was installed, and the node voted again and was replaying when I ended the run.

Its times say nothing, since node and runner shared four cores just when the host kept 35%: 57 s to load, 77 to fetch and 29 to install.
But the bytes decide it. They take 44 s of a link of 200 Mbit/s, and only once the node's own state is loaded, which takes about 10. With 5 to install, 2.4 million actions wait by then,
and a node gains 80,000 a second at best. **That makes about 90 s, and misses the aim of 75.** Fetching while the state loads would save 15 of them. It is not built.

## Small packets

This kernel has no `netem`, so `lab/wire/run` sends a namespace's loopback through a TUN device. It also refused to make CUBIC the namespace's default, so every socket had BBR.
A node chooses BBR for its links but not for its clients, and a distant gateway under CUBIC was not tried.

Four nodes had round trips of 80 ms and 0.1% loss, to one another and to their clients. At 800 actions a second an event is about as long as among 300 at the peak.

| p50 / p99, in turn | 1,500 bytes | 60,000 bytes | Ratio of the p99s |
|---|---|---|---|
| `peak.json`, its second phase | 451 / 569 | 461 / 782 | 0.73 |
| | 524 / 1,622 | 500 / 1,270 | 1.28 |
| `steady.json` from cold, on crowded cores | 733 / 10,289 | 2,916 / 11,862 | 0.87 |
| | 2,769 / 13,500 | 455 / 2,671 | 5.1 |
| | 512 / 6,357 | 459 / 2,073 | 3.1 |

The runner was a bottleneck in the cold runs, and where I looked, nearly all retries fell into the first ten seconds. They still favour large packets, so a cold connection may suffer more from small ones.
The third warm pair was ended early, to free the cores. Every run kept every promise. **The aim of 1.2 is not shown:** the two warm pairs lie on either side of it, and differ more than the sizes do.

Three earlier runs at 3,000 a second, beside the return's runner, overloaded the cores at either size (a p50 of 10 to 13 s), and measured only that.

## The faults in operation, again

The five scripts that first showed [those faults](v4-faults-in-operation.md) all pass at `d9922ad9e`, the second also with its shortage of threads. Three peers gave the empty node 46 Mbit/s.

**Not run:** slow hosts on real nodes, and the others' p99 among four while one returns. The machine had no quiet cores for them.
