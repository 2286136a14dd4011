# 620. One allowance against hoards

**The problem.** By arithmetic 16 liars of 300 could stall the network ([order-6](../bugs/order-6-sponsored-forks-fill-the-heap.md)), but nobody had done it. `Hoards` now does: a third fall silent, write a history for each honest node,
and lead them all in at once. Every figure here is simulated, and one run. Waits are p50 / p99 in ms.

| Four layers of 26 KB, with two-step rounds and pledges | |
|---|---|
| 100 nodes | no round for 40 s; 20,185 / 40,370 |
| 300 nodes | no round in the 19 s until the run was stopped. A node had then taken 7,000 forks, at 370 a second. There were up to 118,000 |

## What cannot be avoided

A node cannot tell a liar's event from an honest one before it builds on it, and votes recurse through all ancestors. So 201 nodes can be made to build on 99 forks each, and all must take those 20,000.
A liar can pose as such a victim. If others then build on *its* forks, the count multiplies with each layer. So something like a pledge must stay, and a confirmation outside the graph. What could be cut were the factors.

| Factor | Before | Now |
|---|---|---|
| Events of a creator in a round | 24 with payload, and 600 more | 1, with [one-step rounds](610-one-step-and-one-judge-a-round.md). So the first event of a slot needs no budget, and sponsors went |
| What is accounted for | any event that a stuck peer lacked | only further events of a slot, by proved forkers. No question can use up an honest creator's room, as in [540](540-the-pledges-stopped-honest-nodes.md) |
| When the graph confirms an event | once it is ordered | once a supermajority has named it, in two rounds, and whether or not an election ends |
| So the room for each pair of seats | 630 KB | 49 KB |
| Pairs of liars | 9,801 | 4,851: a proved forker's word counts for nothing |
| Forks that a node of 300 may have to hold | 34 GB, cut off at 1.6 | 2.4 GB, and no cut |

## The candidates

| | |
|---|---|
| Pledges and sponsors | The loser, above. `812434af` has them, with the attack |
| Striking forkers out | Not built. It needs a stated choice and a second ordering rule, and so a safe change between the two. Modelled earlier at 1,420 / 2,807 with 99 liars |
| Alerts by reliable broadcast, as in Aleph | Not built. It would save only what is backed besides, 0.2 to 0.5 GB. A hoard without a fork would still need polls, so there would be two broadcasts |
| Forks without their payloads | Not built. A judge may descend from just one fork of a slot, whose payload must then exist, and a liar's need not. It takes each victim's payloads spread as shards. That is the next idea, and the only one that would shorten the heavy attack |
| Ordering a payload only once a third has named it | Not built. It costs most actions a round, every day |
| Putting off tips that bring more than twice the median payload, until the round is late | Built (`ca5fbdc6`), and removed. Among 100, with 26 KB, it cut the forks taken from 141,000 to 4,800, but the p99 only from 6,226 to 5,210. One victim that takes the bait must upload it to all, which takes as long |
| **Allowances** | Kept. It changes only admission and the choice of parents, so safety is untouched |

## What it does

| `hoard-for-each` | p50 / p99 |
|---|---|
| 31 nodes, `1x 2500b`, a quarter of the peak; the median of three seeds | p99 2,621 |
| 100 nodes, no payload, 2% of the peak | 778 / 2,899 |
| 100 nodes, `1x 26000b`, 5% | 1,647 / 6,226 |
| 300 nodes, no payload, 2%. A node took 11,000 forks | 3,489 / 7,340 |

**The aim of 5 s is missed at 300 nodes.** The light attack takes two seconds of transfer, and then three or four rounds that each need polls. With full allowances every link must carry 0.9 GB, which is 40 s by arithmetic, and was not run.
The forkers are convicted right after, so each can do this once.

**So is the aim of 2 s for the ordinary lies.** At 300 nodes, in a peak of 4 s at a tenth of the rate, `fork` gave 2,097 / 3,702 and `hoard` 1,474 / 2,834. Pledges were not run there; at 31 nodes they gave `fork` a p99 of 1,490 against 1,597.
An allowance has one event a slot, so even three branches need polls. Room for three might spare those, and would treble the names at the floor. That was not tried.

## Wrong guesses

- Asking once in each sweep was thought quick enough. At 100 nodes, asking every 30 ms, and not of forkers, took the p99 from 3,686 to 2,899, though five times as many forks came. At 300 that made 13,000 messages a second for each node, so it is 50 ms.
- Polls were thought cheap once their answers were bitmaps. Each answer repeated all its bits, and they took 80% of the simulator's time. They now tell only news. The simulator charges nothing for reading them.
- A tip that does not fit was sought breadth first, through 200 honest events each time.
- Putting off a costly creator's items for only two beats let them in behind a second liar: a p50 of 2,114 in `CostlyItemsDelayTest`. It is 400 ms.

## Tests

`AvailabilityTest` has what is built on, `ForkSyncTest` what is taken, and `HoardsTest` whole networks, also through a loss of power. They replace five tests whose hoards had hundreds of events in a round, which are now invalid.
No liar of the simulator claims forks. Only `ForkSyncTest` does, at one node, and the memory is computed, not measured.
