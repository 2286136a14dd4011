# Where the time goes, with a third down

## The first table

**The questions,** written before the run. [The last runs](v4-where-the-time-goes.md) froze for 7 s at the kill of 99 nodes, and for 9 s at their return. Neither the simulator nor one starved real node among played peers has shown
either freeze, the second has no proved cause, and those runs' probes were not kept.

1. Which nodes hold up the rounds in each freeze, and what do their threads do meanwhile? Do they have a starting neighbour, and do they serve pulls?
2. Has the work on memory and on the crawl changed either freeze?

The slowest of 201 machines decides both, so fewer cannot answer. The layout is that of the last runs. There is one run of `crashes.json`, without its quiet end and its final check.

All figures here are real, from one run each, with our library, default settings, two million members and 1 GB of state: 150 machines of 8 cores with two nodes each, at eight sites, with 0.1% loss and packets of up to 60,000 bytes.
A probe read each node's metrics, each thread's time on and waiting for a core, and the kernel's counters, every second. The limit is [as before](v4-where-the-time-goes.md#the-first-table-at-632a5206) 184 / 210 ms.

**At `334dfbe71` neither freeze came,** since the hosts were kind: they kept 5% at the median, 21% at p90 and 38 to 55% at worst. The kill cost two slow seconds, and rounds with 201 up took 175 to 380 ms on machines that were 60% idle.
The clients' records were lost, because I fetched them two seconds before they were copied. One client's p99 stood at 1.9 s at second 50.

- A healthy node took 1.79 cores: the replica's thread 0.31, the applier 0.29, links 0.26, signatures 0.25, the compiler 0.14, hashing 0.14, the ledger's disk 0.12 and the API 0.13.
- The 201 had 80 pauses of the collector a second, of 29 ms at the median and 116 at p99. So every round waits for some.
- A start takes 2.4 to 3.3 cores for 16 s, a third of it compiling. Its neighbour waits four times as long for a core, and froze nothing.

## The second table

**The questions,** written before the run. The hosts of the first run were kind, and nothing froze. So now fifteen machines also run a program that takes all their cores in slices of 9 to 27 ms, until a thread gets 0.53 to 0.38 of a core,
as in the worst tenth of version 4's runs.

1. Does that bring the freezes back, with the old code?
2. What is left of them with the first changes, which have run only in the simulator and as single nodes?

| Up to second 82 | `334dfbe71` | `45e7566a9` |
|---|---|---|
| p50 / p99, ms, of the six and the four clients whose records were written in time | 1,909 / 7,766 | 1,770 / 6,849 |
| Seconds under half of the load, at the kill and at the restart | 7; none | 5; none |
| A round with 201 up, ms | 330 to 500 | 270 to 420 |
| Cores of a healthy node | 2.06 | 2.38 |
| Nodes that served before the kill | 295 | 216 |

Both had only 90 s from founding to load, and still spent 0.2 to 0.3 core on coding the founding history.

**The throttled tenth brings the first freeze back, and not the second.** The first changes, which the simulator liked, gained next to nothing. [Voting only](v5-voting-only.md#the-first-form-lost-on-300-real-nodes) had spread to a quarter of the nodes,
[the new collector](v5-the-collector-stays-again.md) cost more than its pauses had, and the freeze was still one node's: it went on coding history, on a full machine that left its replica 0.18 core of a possible 0.36.

A whole run of `45e7566a9` before these had 2,638 / 10,682. By my mistake its load began 62 s after the founding, on nodes that were cold or not up. There a third of the nodes never served again, and the pause of 60 stopped certificates for 3 s.

## The third table

**The questions,** written before the run. Voting only has been rebuilt, the old collector is back, and a change of epoch loses no events. The simulator has again missed what the real machines showed.

1. With the same fifteen machines throttled, does the kill still freeze receipts, and what is the p99 of the whole of `crashes.json`?
2. What are the waits with liars, and with ten million members? Do the final checks pass?

At `ca69cdff3`, with 125 and 100 s from founding to load. The hosts were other ones, and themselves kept 3% at the median, 13% at p90 and 47% at worst.

| p50 / p99, ms | `crashes.json` | `liars.json` |
|---|---|---|
| **The wait** | **913 / 3,162** | **709 / 1,761** |
| The aim | 2,500: **missed** | 2,500: met |
| Version 4, on hosts that were throttled by themselves | 1,384 / 11,928 | 856 / 2,687 |
| Times the limit | 5.0 / 15 | 3.9 / 8.4 |
| in the mempool | 91 / 807 | 68 / 409 |
| ordering | 552 / 2,143 | 434 / 946 |
| applying | 6 / 375 | 15 / 334 |
| certifying | 227 / 817 | 123 / 374 |
| answering | 8 / 262 | 10 / 138 |
| Cores of the median and the busiest node | 1.72; 2.31 | 1.79; 2.61 |
| Given up | 0 | 0 |
| The final checks | **Cut short** after about 55 s, while they waited for the last nodes to catch up | All eight ended, and passed |

**The old code has no run on these hosts.** The nearest is the second table's, with the same throttles but a shorter lead and only 82 s. Over those 82 s this run's p99 was about 3.4 s, against its 7.8. All changes ran together,
so only the simulator and single nodes say what each gains: see [voting only](v5-voting-only.md), [who is needed](v5-who-is-needed.md), [the ordering path](v5-the-ordering-path.md), [starts](v5-a-node-that-starts-again.md) and [liars](v5-what-liars-cost.md).
**Ten million members were not run.** I gave that time to the liars' check. The nine healthy seconds of this peak had p99s of 0.95 to 1.14 s.

| `crashes.json`, seconds | Receipts a second | A round, ms | The worst second's p99 | Who was waited for |
|---|---|---|---|---|
| 21 to 28, healthy | 40,000 | 105 | 1,139 | Nobody. 35 nodes voted only, 28 of them on throttled machines |
| 30 to 32, the kill | 7,000 to 11,000 | 400 to 560 | 3,441 | Throttled nodes that were 4 to 14 rounds behind |
| 34 to 53, with 201 up | 26,000 to 57,000 | 328 | 2,671 | Throttled nodes, for 94% of the wait |
| 54 to 56 | 15,000 to 23,000 | one of 1,470 | 4,850 | One node on another machine, for 1.6 s. Not explained |
| 60 to 68, as the 99 start | 23,000 to 51,000 | 420 to 590 | 3,441 | Three throttled nodes, none of which had a starting neighbour |
| 100 to 115, 60 paused | 26,000 to 50,000 | 110 to 145 | 1,778 at its start | |
| 125 to 145, 60 slowed | 21,000 and more | 115 to 260 | 2,589 at its start | |

| When the nodes had finished | Half | 90% | The last | The last were last for |
|---|---|---|---|---|
| Healthy: a node's mean event is pushed, ms | 13 | 58 | 130 | Not examined. A tenth of the nodes were throttled |
| is ordered | 452 | 500 | 845 | |
| is certified | 579 | 645 | 2,144 | |
| With 201 up: pushed | 9 | 20 | 80 | A throttled machine |
| ordered | 981 | 982 | 994 | All wait for the same sources |
| certified | 1,435 | 1,443 | 2,202 | |
| The 81 that were restarted and not paused vote, s | 10 (was 8 on kind hosts) | 19 (19) | 98 (37) | Not examined |
| The 73 of them on unthrottled machines serve | 41 (43) | 72 (67) | 121 (102) | Of the other eight, six had not served after 129 s |

| What the machines did, % | Computing | In the kernel | Waiting for the disk | Idle | Taken by the host and the throttle | The replica's thread, ms a second: running, and waiting |
|---|---|---|---|---|---|---|
| Healthy, the better 90% | 47 | 20 | 0.7 | 27 | 5 | 244, 163 |
| Healthy, the throttled tenth | 25 | 13 | 0.4 | 5 | **57** | 203, 660 |
| With 201 up, the better 90% | 24 | 10 | 0.3 | **62** | 4 | 119, 40 |
| With 201 up, the throttled tenth | 17 | 7 | 0.4 | 19 | **56** | 96, 518 |

## What it costs four nodes

Real: `overload.json` as the benchmarks' page runs it, three times in turn on an idle machine. Every promise was kept. The host was busy in the old code's first run. Nothing is lost, and the aim of 3.5 s is missed as before.

| | `334dfbe71` | `a46a3afa4` |
|---|---|---|
| p99 at the peak, ms | 305; 206; 257 | 206; 226; 202 |
| Goodput at 120,000 a second, in thousands | 51; 65; 65 | 67; 64; 69 |
| p99 of the whole run, s | 12.8; 9.2; 9.4 | 8.9; 9.2; 8.9 |

## What stands in the way

1. **With no seat to spare, a round is the slowest host's time to take in 200 events and send its own.** The last source was made 140 ms after the round's start, and took 188 to come. The wait is 4.75 such rounds, so even steady seconds have a p99 of 1.7 to 2.7 s.
   Those hosts are 19% idle, so shedding more gains little. What is left is serial: the replica's and the links' cost for each event, two syncs before an event leaves, and pauses of 100 to 300 ms. Fewer steps would need [early shares](v4-no-early-shares.md).
2. **The kill still costs three seconds under half of the load,** where the aim is two. A thread with under a third of a core stays at the edge of the graph, with all else shed. [Slower rounds for all](v5-who-is-needed.md) would keep it in, at 260 ms on every wait.
3. **Rounds lengthen by half while the 99 start,** and the nodes that hold them up have no starting neighbour. So it is probably what 99 new links ask of a starved node, and not the neighbour. That may be a mild form of version 4's second freeze, which no run has shown again.
4. **A throttled ledger does not keep up with the peak.** Such nodes were 500 to 860 blocks behind at the end, and their members are served by others. Returning nodes are no quicker than before.

Not done: 10,000 fresh seeds (some hundreds were run for each change), and `blackout.json` resumes 19 s after the power. On shared hosts `phones` and `hoard-after-pause` [got slower](v5-shared-hosts.md#every-scenario-old-against-new).

## What went wrong in the running

The machines cost 178, 313 and 322 core-hours. A client needs up to 20 s after its load to write its record, and the check waits for every node, so allow 120 s. The founding history is coded only 120 s after the founding.
The script that starts a run must get its moment of start in a step of its own.
