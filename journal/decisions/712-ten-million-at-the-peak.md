# 712: Ten million at the peak

All figures are real, from one run each.

## Whole nodes

`bench workloads/ten-million.json --node-cores 4 --wan --client library --state-gb 0.1 --time-factor 0.3 --node-heap-mb 3072`, on a machine of 32 cores that ran nothing else.

| At 40,000 a second | Members | p50 / p99, ms | Cores | Memory, MB |
|---|---|---|---|---|
| One real node of 300 | 2 million | 680 / 1,327 | 2.90 | 4,524 |
| | 10 million | 668 / 1,253 | 2.93 | **7,695** |
| Four real nodes, on a host that kept the processors waiting | 2 million | 844 / 1,688 | 3.17 | 4,686 |
| | 10 million | cut off during its final check, so no report | | |

The three reports kept every promise. Ten million took a gigabyte more than their cells explain. A first start loads the state twice, and the C library kept part of what was freed.
The chunks now come from the system directly. A first opening of ten million then peaked at 6.24 GB instead of 7.31, which would put that node at 6.6. Its run was not repeated.

## Founding

Each role used to decode and encode its account, and one thread built all trees. Roles are now listed, and chunks of records and trees are written side by side.
On a crowded machine, with four cores' worth of collector: 2 million members took 9.8 and 11.6 s, against 16.8 and 30.8 before; 10 million took 40 and 42, against 249 in [641](641-the-state-once-off-the-heap.md); 0.2 million take 5.7.
Opening takes 2 s at 0.2 million, 3 to 4 at 2 million, and 11 to 24 at 10 million. A quarter of its processor time is the system handing out fresh memory.

## Back after 20 minutes of the peak

`LedgerBenchmark return FOLDER 1200`, on the crowded machine. The last column is arithmetic: opening, the download at 126 Mbit/s, installing, and replaying what came meanwhile at 150,000 a second.

| Members | Accounts, MB | Trees' pages, MB | Checking, during the download | Installing | Current after | The aim |
|---|---|---|---|---|---|---|
| 2 million | 176 | 66 | 6 s | 10 s | 40 s | 30 |
| 10 million | 691 | 206 | 23 s | 28 s | 130 s | 90 |

**Both are missed.** A piece is now hashed twice instead of three times; what that gained was not timed alone. The download is the largest part, and about half of it is chains' heads and salts, which do not compress.
Next: patch the cells in memory as pieces come, and fetch trees' pages after the first block.

## Liars at cold keys

`-Dliars=99` with ten million members raised a block's median from 39 to 61 ms, and its p99 from 92 to 125. But **fetching ahead took 1.5 cores,** mostly for actions that the ration then left out.
A node gives those threads only spare time. No whole network, and no cold disk, was run under this.
