# Who is needed

**The problem.** Eight classes each decided whether this node is needed, or a seat spare. Some went by links, so 99 nodes that had just started were spare ten seconds before they voted, and nodes that had lost
their power were spare for six. Others went by the last five rounds, so the dead counted until a round had lasted a second. [Slow nodes sat out](v4-what-a-round-waits-for.md), each counting on the others.

## One class

`peers/Quorum` answers for all of them. It bears on speed only.

| Rule | Why |
|---|---|
| A voter is linked, is built on, and has an event in the last three rounds | Links alone count returners, and rounds alone the dead |
| The newest round is the highest that more creators have reached than can be lying | No liar can move it |
| Once that round is 200 ms old, or no event has come for as long, only those in it count | A silent death |
| A graph that keeps up counts admitted events, and one that is behind arrivals | Events that can never be admitted make no seat spare |
| A node stays needed for 10 s | Seats that vote and stall cost one late round in that time |
| One that has not voted since its start waits 5 s before it takes itself for awaited, unless voters or links are too few | It would need seconds to help, and its pulls slow the voters |
| Behind a slow link a round is overdue only after 400 ms. A graph that is also behind goes by links | See the wrong guesses |

A node that is awaited asks peers that are gone for events last, and asks again for what it had asked of them. At first every node did so, as in the table, and `ReturnIntoAnOverloadTest#andIfTheyHaveNone`
failed by one block. It passes with the narrower rule, but [by chance](../bugs/bug-v5-a-restart-at-the-end-of-the-patience.md).

**Simulated** (`NoSeatToSpareTest`, 16 nodes, one seed): a healthy node's longest round, in ms. The slow nodes have 300 ms of delay, so their rounds take 330 to 380.

| | Before | The class | And silence | And the gone asked last | And asked again |
|---|---|---|---|---|---|
| Five slow nodes sit out, and five others are killed | 1,392 | 482 | 482 | 482 | 482 |
| The same, but they fall silent | 1,419 | 902 | 601 | 601 | 601 |
| Two are dead, and five turn slow | 1,348 | 347 | 347 | 347 | 347 |
| One has dropped out, and five are killed | 969 | 778 | 778 | 778 | 876 |
| The same, but they fall silent | 3,160 | 1,509 | 1,726 | 1,374 | 872 |

The figures are of the first 14 rounds after the fault. The first column has none of this version's other changes to the replica, and the rest have.

## What a needed node serves

The second freeze of [the third table](v4-where-the-time-goes.md) had no proved cause. One suspect was real: once a round was 400 ms old, old events went out unpaced, to everybody.

- Only a voter still gets them at once, since a late round may wait for one that lacks a hoard.
- Peers that have not voted on their link have a lane of their own, so a node that has dropped out does not queue behind them.
- While hardly a seat is spare, all lanes together get a fifth of the link. Among fewer than 40 voters they get more, since there are fewer to share the work.

In `EventServerTest`, 33 returners took 51% of the link in a late round, and now take under 25%. **That this cures the freeze is not shown.** The freeze came in none of four real runs of 300 nodes, two of them without this change, nor in the simulator.

## Why an event is late

`commons_span_seconds` has four new spans: how late the last source was made, its trip, the wait in this node's inputs, and the time for which sources were passed over. `commons_seat_awaited_seconds_total` names the last source.
The guard has none, since it holds events back only at a start.

| 201 of 300 up, real, one run each | A round, ms |
|---|---|
| Hosts as they came, before | 175 to 380 |
| 15 machines throttled to 0.38 to 0.53 of their speed, before | 330 to 500 |
| The same, with this and the version's other first changes | 270 to 420 |

In the last, a round of 335 ms was 187 until its last source was made, and 154 for that one's trip. On the unthrottled hosts, the worst three nodes took 50 to 60 ms from making an event to sending it, and the median node 8.

**Simulated** (61 nodes, `--hosts shared`, 41 up), following each round's last source backwards: a round of 202 ms is 17 of sync, 174 of trip and 11 of step. The trip is long if its receiver is starved, or if a packet was lost and a neighbour
repaired it, as on nearly half of those trips. A repair mostly comes 90 to 130 ms after the neighbour had the event.

## What lost

All simulated, at 61 nodes on shared hosts.

| | Result | |
|---|---|---|
| Push first to the peers that step last | Rounds of 209 and 218 ms, for 202 and 215. A starved node needs as long for the bytes whenever they come | Built in `9e1fa658d`, and removed |
| Repair on fuller links | 192 and 193, for 184 and 204. The link's share had stopped 42 of 7,900 repairs | Not kept |
| **Lengthen all rounds,** up to 200 ms, while a few voters fall behind | With the worst host keeping 70%, p50 / p99 were 1,139 / 2,228 for 881 / 2,089. One seed, and no node left the graph in either | Built in `98a2a2195`, and removed |

The last may yet be the only cure for the real freeze, but the simulator could not show that. It lets one liar set the pace, and the others are promised not to slow down for a node that lags.

## Wrong guesses

- **That a node behind a thin link can count voters.** Its connections stall one by one, so it found too few, and never gave up the events that filled its link. Slowed nodes also went on making events, and the median wait was 1,122 ms for 1,024. With the last rule above it is 1,032.
- **That the two slow seconds after a real kill were spent passing over suspects,** while the dead still counted as sources to come. That could happen, and is mended (`c2c60f6a5`, whose message says too much). But the real nodes' step delays show that it had not, and no gain was measured.

## What is left

- **The first freeze.** On the throttled machines it still took 5 s. One node's thread got 0.2 to 0.3 of a core, and admitted about 2,400 events a second of 2,600. It was 20 rounds behind at the kill, and needed 2.2 s for the 5,700 that waited.
  Knowing at once that it is needed does not shorten that.
- A node that has stopped its peers' pushes sees no voters, so it still takes 2 s to notice a silent death.
- A node whose links' thread is starved pulls what is only unread: one real node asked for 3,100 events in a second, and got 1,400 twice. Real nodes behind 50 Mbit/s asked for about 1,000 a second each, and took 7 s to stop the pushes.

## A changed test

`HoardsTest#hoardsBeyondAnAllowanceStopNoRound` ran one seed, and asked that a tip be passed over in it. With seven nodes that happens under three seeds of six, before this change and after it, but no longer under the first.
It now runs three seeds. Every action must get its receipt in each, and a tip must be passed over under a named one: the second with seven nodes, and otherwise the first, as before.
