# 423. Starting quickly, and four nodes on one machine

All on borrowed virtual machines of 8 cores, with real processes.

## A start

A node now logs where its start goes. A killed node's disk, with 2 million accounts, was started alone on four cores. Seconds:

| | Java | Event log | RocksDB | Accounts | Own blocks | Libraries | Graph | In all |
|---|---|---|---|---|---|---|---|---|
| 4 seats | 0.5 | 0.1 | 0.6 | 1.1 | 1.2 | 0.2 | 0.1 | 3.5 to 4.3 |
| 300 seats, 16,000 events | 0.5 | 0.4 | 0.6 | 1.0 | 0.8 | 0.1 | 0.7 | 4.4 |

With four nodes and the generator on the same 8 cores it took 10 and 17 s. Touching the heap took 2 s more where the machine had not used that memory before.

| Option | |
|---|---|
| An AOT cache (`-XX:AOTCacheOutput`) | 3.6, 3.7 and 4.0 s, against 3.5, 4.2 and 4.3 without. Not worth a training step and 46 MB. |
| **Call the peers while the graph is rebuilt** | Kept, as it is one line. Its gain was not measured. |
| Vote before the accounts are loaded | Not built. It would save 2 s, and every part would have to do without a ledger. |

**Under load** (`commons fleet`, four nodes of four cores on two machines, 30,000 actions a second, once, at `45fe2bc` or just after): after 30 s away a node voted 5.4 s after its process began, and 1.7 s after a pause of 15 s.
Its ledger had not caught up 30 s after the restart, and took 25 s after the pause. Every promise was kept. The waits of that run say nothing of the nodes: the generator was 14 s late before the first fault, the backlog
overloaded the network, and 57 actions were given up. It was not repeated. The simulator still charges 11 s for a start.

## The wait among four

The aim is a p50 of 50 ms at 8,000 actions a second. On one machine nearly all of the wait is the pace: an event every 25 ms. `event-millis` could only lengthen that, and can now shorten it too.

    ./commons bench workloads/steady.json --nodes 4 --state-gb 0.01 --node-setting event-millis=4

| `event-millis` | p50, ms | Cores a node | |
|---|---|---|---|
| 25, the default | 134 | 1.0 | 200,000 members, 60 s |
| 6 | 80 | 1.35 | the same |
| 4 | 52 | 1.3 | the same |
| 5 | 51 | 1.25 | 2 million, 100 s, and the pace slows to 25 ms on a busy machine |
| 4 | 66 | 1.3 | the same |

On a machine that other work kept full, 4 gave 107, since the pace then slows. It was never run on a roomy, quiet one.

One run each, and the 8 cores were nearly full, so the order of the rows is noise. p99 was 1 to 6 s in all of them, from the first seconds, in which nothing is compiled yet.

It is not the default. The graph's depth and a node's lag are counted in rounds, so at that pace a pause of a quarter of a second leaves a node behind; and across a wide area it would buy nothing.

## An idle node

One of the four of `commons up` used 11% of a core in its second minute. After each heartbeat it sent inventories every 8 ms, and it read the machine's load five times a second. Without those it uses 7.7%, of which 1.6 is the
compilers. **The aim of 5% is missed.** The rest is in the replica's and the links' threads, which send and answer ten statuses a second. Fewer would make liars' silence look like congestion.
