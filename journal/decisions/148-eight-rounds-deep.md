# 148. Eight rounds deep, and no waiting for the floor

**The problem.** `crashes.json` at 300 real nodes stood still for 25 s ([147](147-three-hundred-machines-again.md)). Sixty nodes wake from a pause,
and ten seconds later sixty others are slowed, so the first have ten seconds to sign again. That run's metrics, taken every 5 s, show three causes.

1. **Five seconds were lost on waking.** 37 blocks behind, a node still certified blocks by itself from what its sockets had buffered, and soon counted
   as current. It fetched 1.2 blocks a second, and pulled 970 events. Afterwards it fetched 6.8.
2. **Then it needed 24 more rounds,** which at 2.4 a second are ten seconds.
3. **The wait was counted in rounds, and the rounds were waiting for it.** It did pull once there had been no certificate for 2 s, but there were some
   fifteen rounds to pull, and it had not finished when the fault ended.

**The options.**

| | Rounds that a node needs | |
|---|---|---|
| a block commits to each creator's newest ordered event | about 3 | Not built. It changes the block, the snapshot and the rule for events at the floor. |
| resume from a higher floor, and guess what was ordered | about 3 | Not built: it is unsound. The node could name a liar's event whose parent does not exist, and hold no certificate that frees the others to take it. |
| events without payloads, for certified rounds | 24, but small | Not built, as in [170](170-a-third-comes-back-at-once.md). |
| **a smaller depth** | 8 | One number. The random seeds have always run depths from 2 up. |

The missed blocks alone take about 6 s on a 200 Mbit/s link, and a node listens meanwhile, so by arithmetic the first option would save one or two seconds more.

The depth should last some seconds, and four nodes on one switch make many times the rounds that 300 do. So it follows the roster: 24 up to 16 seats, 12 at 31,
and 8 from 43. The price is that an event which is three seconds late goes stale, and its actions are sent again.

**Simulated.** The workload's last two faults only, on 31 nodes slowed to the real network's pace. One seed each.

    ./commons sim --scenario crashes --nodes 31 --set eventMillis=170 --depth D

| | All sign again, after waking | p99, ms | p99 if the slowing comes after 4 s, not 10 |
|---|---|---|---|
| depth 24 | not before the slowing | 5,607 | |
| depth 8, otherwise the same | before it | 3,597 | |
| and gossip held back until the node is 10 blocks behind | 13 s | 3,675 | |
| blocks at once; listen, and pull once needed (`5b3c2b6`) | 8 s | 3,625 | 7,691 |
| blocks at once; pull when within 2 blocks | 8 s | 3,625 | 8,023 |
| **blocks at once; pull whatever peers still hold** (`8c1013e`) | 8 s | 3,617 | 7,119 |

The last three rows had a shorter peak than the first three. In `third-back` at 64 nodes their p99 were 3,663, 3,637 and 3,719. They hardly differ, so the simplest
won, and the class `Rejoining` is gone: with eight rounds to make up, pulling them costs no more than following them as blocks. The third and fifth rows were not committed.

At 300 nodes and full length, `crashes` has p99 3,747 ms at `8c1013e`, and 46 of the 60 paused nodes sign within 8 s of waking, and all within 9. That is little slack, and the simulator charges no
processor time for the graph. **It was not run again on 300 real nodes.**

**Real processes** could only be four, with the depth forced to 8 and `event-millis=170`. p99 fell from 18.4, 37.7 and 21.6 s to 14.0, 16.3 and 11.3. That is better, and
still a stall: the paused node took 16 to 24 s to serve. It has three donors, whose links are nearly full, which is the likely cause.
Donors have since been made to give more in so small a network, and this was not run again.

**What it costs elsewhere.** With suspension off, `liars` at 300 nodes had p99 5,519 ms at a depth of 8, 3,297 at 12 and 3,317 at 24. That was an attack which the
smaller depth only showed sooner, and it is mended ([149](149-a-parent-that-everyone-has-dropped.md)).

**Wrong guess:** that a node should get no gossip until its blocks are nearly in, to spare its link. Listening then starts late, and takes the depth, three uncertified
rounds and the two by which a follower trails.
