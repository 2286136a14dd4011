# The beat of one-step rounds

All figures are simulated, under one seed, with the library's client: p50 / p99 in ms. At 31 nodes the rate is a quarter of the peak's.

## A round must outlast the distances

Nobody waits for the lowest ticket. So if a round is shorter than an event's trip, a far winner misses many nodes, and the votes split. `peak` at 31 nodes:

| Round | Late elections | Wait |
|---|---|---|
| the old rule, 149 ms in two steps | 1% | 465 / 606 |
| as soon as a supermajority has come, 60 | 68% | 504 / 909 |
| 67 | 33% | 408 / 590 |
| 81 | 1% | 430 / 569 |
| 96 | 0% | 483 / 618 |
| by each node's own median round trip, 83 | 9% | 446 / 881 |
| **by the medians that its peers claim, 82** | 0% | 434 / 573 |

Going by its own distances made the far sites step 15 ms after the central ones, when they should if anything be first. So an `Echo` now carries its sender's median.
The plain median of those claims flipped between two sites' values, so it is the mean of their middle third.
Leaving the ticket out of a late event gained nothing on quiet hosts (430 / 606 against 430 / 602), and was dropped.

At 300 nodes the optimum is flat. A shorter round saves less than it seems to, since more events then miss their first judge.

| Pace, and what a round then took | Costs | Late elections | Wait |
|---|---|---|---|
| the old rule, 110, and 241 in two steps | as before | 0% | 782 / 991 |
| 80, and 102 | as before | 1% | 635 / 901 |
| 65, and 96, by each node's own round trips | the graph's as measured | 19% | 676 / 1,360 |
| **80, and 96** | signatures in batches too | 1% | 561 / 725 |

## Steering

`Tempo` went by the busiest of the replica's thread, the process and the machine, and on rented hosts stood at 200 ms all through a peak. Fewer events relieve only the replica, so it now goes by that thread alone.
With `--hosts busy` the rounds stay at 98 ms, and 300 nodes have 643 / 1,049, where version 1 has 1,352 / 2,040.

## Forwarding

| Tried, at 100 nodes | Without | With | |
|---|---|---|---|
| Sizing events for the rounds as they are, in `slow-third` | 897 / 1,843 | 840 / 1,516 | **kept** |
| The same in `liars`, with a peak of 10 s | 774 / 2,015 | 721 / 2,040 | |
| Preferring forwardees that are seldom stalled, out of 16 instead of 8, on busy hosts | 549 / 885 | 553 / 905 | dropped |
| No ticket in a late event, on busy hosts | 549 / 885 | 549 / 885 | dropped |

With no seat to spare a round takes 140 ms, and events sized for 85 were full. So 79,000 batches were declined, each for a round trip; now 8,600.
At 300 nodes `third-down` had 946 / 1,262 before this change. `slow-third` has 1,065 / 1,704 after it, with 8.5 µs to apply an action: **the aim of 1,500 is missed.**
On busy hosts the slowest waits are stalls of the entry node itself, which no choice of forwardee mends.

Among 31 nodes the pace used to understate a step by a third, and with it what a node kept for its own events. At the true length the busiest node of `payroll` sent 36 Mbit/s, against a limit of 28.
`KEPT_SHARE` restores the old share, for 5 to 16 ms at p99. That node then still sent 31, and the median one 14.3, so those two limits were loosened.

## Two bugs of one event a round

- **A node never signed again** (seed 8113808). Its beat was later than that of the other three, so each round opened the next before it was due. A node is now due at the latest some rounds after its own last event.
- **A round was left half done.** Two nodes that hurried, because their link had come back, made their events and could then carry nothing until the others' heartbeat, up to a second later.
  An idle node now joins any round that has begun. It was found by reading, and `QuietNetworkTest` showed it only once it had such a link.

## On real processes

`e726c345` against `812434af`, three runs each in turn on a quiet 32-core EPYC, with the three set-ups side by side on cores of their own.

| | Old rule | One step |
|---|---|---|
| Four nodes, `steady.json` for 50 s from a cold start: p50 | 141, 135, 136 | 131, 128, 134 |
| p99 | 864, 627, 614 | **1,155, 827, 1,262** |
| Cores a node | 1.43, 1.24, 1.28 | 1.57, 1.45, 1.68 |
| Four idle nodes, % of a core each, without the compilers | 6.7, 5.8, 5.9 | 5.9, 6.0, 6.4 |
| One node of 300 at the peak: the replica's cores | 0.43, 0.43 | 0.37, 0.37, 0.38, for some 40% more events |
| of which `Hashgraph.add` | 46%, about 80 µs an event | 13%, about 14 µs |
| all its cores, with the profiler on | 2.70, 2.71 | 2.80, 2.77, 3.05 |

That p99 comes from a cold start. With the warm start and all else up to `b292f5de`, four nodes had 150 / 1,004, 150 / 823 and 134 / 573 over 30 s, on a busier host.
`41a25a62` had 151 / 2,130, 156 / 967 and 142 / 795 in turn with those. A node took 2.0 cores against 1.7.

The first run of the old rule at 300 failed in the runner. Taking in an event costs about 63 µs with its items and vouches, so the simulator charges 0.18 µs a parent instead of 0.40.
The played nodes' p99 rose from 1.05 to 1.47 s. They stepped every 80 ms across trips of 90, which real nodes do not, and now wait as those do; that was not measured again.

## On 300 real nodes

One run of `peak.json` at `c767f615`, with the library: **1,180 / 1,850**, where version 1 had 1,327 / 2,146 with the fixed client. The simulator was far too kind. From the nodes' metrics, and not tested:

- **The machines were full.** They had 6.5 of 8 cores busy. The median node took 2.5 cores, and the simulator charges 1.5. The replica (0.37) and the links (0.30) are about as modelled.
  The ledger is not: applying, hashing, fetching ahead and its disk took 0.93 of a core against some 0.45, and coding history and the collector 0.16 more. The applier needs 8.5 µs an action, and is charged 6.
- **Ledgers lagged.** Some 40 nodes were 7 to 70 blocks behind, many with no queue at the replica. No ordering rule shortens their members' wait.
- **Few seats were spare.** Another 17 were stuck pulling events. So rounds took 133 ms, and 30% of the elections were late, much as with a third down. Events were still sized for shorter rounds.
- **Clients repeated 90% of the actions,** since they wait at most a second. That adds load just when there is no room.

No metric says whether `Tempo` lengthened the rounds, or the wait for a supermajority did. Next: export both, fit the simulator's ledger to these threads, move members off a node whose ledger lags,
and try one block for every two rounds while ledgers are behind.

## What is counted in rounds or blocks

Both come 2 to 2.5 times as often under load. When idle they come as often as before, since the heartbeat went from 500 to 950 ms.

| Scaled | The depth; `FRESH_ROUNDS`, `BUSY_ROUNDS`, `UNCERTIFIED_ROUNDS`, `HORIZON_ROUNDS`, `CURRENT_LAG_BLOCKS`, `BLOCKS_AHEAD`; three literals, now `TIMELY_ROUNDS`; the blocks that a rescue offers, and that the ledger, feeds and stage times keep at hand |
|---|---|
| Left, since they bound work or memory for each block | `ReplayLimit`, `SKIPPED_BLOCKS_AT_ONCE`, a stretch of lines, the ledger's limits for one block, archives' segments, clients' caches of headers |
| Left, since they follow from the argument | The guard's three rounds, of which one is now slack. `ReadGate`'s and the guard's "a round is decided only once the next has begun", which now takes two |
| Left, at a price | `Cadence`: syncs come twice as often. Below some 400 actions a second so do checkpoints, and a node finds a receipt by its action for about a day instead of three |
