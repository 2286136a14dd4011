# 823. Long rounds fed themselves

**The run** of [820](820-applying-before-the-decision.md) to [822](822-one-wish-for-each-seat.md) on 300 real nodes, at `b07b5aaa`. One run each, on different machines; p50 / p99 in ms over 30 s of the healthy peak.

| | `1879f82b` | `b07b5aaa` |
|---|---|---|
| Until an event carries an action | 77 / 199 | 72 / 197 |
| Ordering | 457 / 745 | 458 / 847 |
| Applying | 52 / 204 | 8 / 274 |
| Certifying | 95 / 183 | 96 / 185 |
| Answering | 17 / 114 | 7 / 97 |
| From an event's making to its certificate | 597 / 871 | 549 / 1,104 |
| A round; late elections | 112; 7% | 108; 2.5% |
| The median node's cores | 1.83 | 1.91 |

**The tails are worse.** Four nodes lagged all the while, where none had before, and one election took a draw. The clients' p99 was 840 to 1,000 in most seconds, and 1,500 in two.
We had expected certifying to shrink too, and rounds to fall further.

## A floor for small rosters

Even at 8,000 a second, with hardly an election late, nodes wanted rounds of over 90 ms. By elimination that is the floor of 0.83 median round trips ([722](722-a-round-as-long-as-its-jitter.md)): a measured round trip includes two replicas' queues.
It now applies only up to 128 seats. The quiet simulator's round trips are too exact to show this. **It has not run on real machines.** By the model of [821](821-tickets-that-arrive-in-time.md) it saves 20 to 45 ms, for up to a tenth more rounds.

## With 99 killed

Two of the 201 that were left had taken 220 ms to push an event, and their ledgers were 3 s behind. So 101 nodes were faulty, and receipts waited 4 s for those two.

Then rounds took 245 ms for 20 s, before they fell to 156. The earlier run had done the same. There we suspected the collector, but this time it had no concurrent cycle in the first half of that stretch.
The slowest thousandth of the trips took 180 ms beyond the quickest, and later 104: seven tenths of a round each time. With no seat to spare, the slowest of 40,000 trips ends the round, and two things made it grow with the round:

1. **The fullest event.** A forwardee took nearly half of a round's upload from peers, and its own actions on top. Now an event takes at most 60 ms to upload, or 0.3 of the round, or 1.6 times the mean, unless its node has a backlog.
2. **The repair of a lost packet,** of which each round has forty. A neighbour waited for half of the event's upload to the whole roster, in case it was merely on its way. But events are pushed by distance, so an eighth is enough.

| Simulated, one seed, the library: the round, and p50 / p99 | Before | With 1 | With both |
|---|---|---|---|
| `third-down` for 10 s, 100 nodes, `--sync-millis 50` to make the rounds long | 196; 1,196 / 1,548 | 193; 1,180 / 1,532 | 177; 1,098 / 1,483 |
| `slow-third` for 6 s, 300 nodes | 154; 999 / 1,622 | 154; 999 / 1,606, in a form that ignored the node's own actions | 144; 942 / 1,573 |
| `slow-third` for 8 s, 100 nodes, the same syncs, 1.3 times the rate | 242; 1,507 / 2,228 | 242; **1,491 / 2,376,** and three times the declined batches | not run |

So the first gains little in the simulator, and in the last row it loses. It is kept for the real trips, whose delay had a p99 of 119 ms, against 76 in the first row. The second sends 3% more repairs.

**Left.** What remains of such a round is the longest pause of 201 collectors, and then the longest trip. `slow-third` still misses its 1,500 ms, and is worst as the fault begins.

## Busy hosts at 300 simulated nodes

Before these changes, one seed each, with the library. None gave anything up.

| | p50 / p99 | |
|---|---|---|
| `peak` for 5 s | 758 / 1,130 | It was 852 / 1,270. The aim of 1,000 is missed |
| `spike.json`, only its 3 s at 120,000 a second | 1,843 / 2,654 | |
| `third-down` for 8 s | 5,407 / 9,568 | With the starved nodes, over a third are faulty. Each round waits for the longest stall, 640 ms. By arithmetic the allowances then carry less than the peak |
