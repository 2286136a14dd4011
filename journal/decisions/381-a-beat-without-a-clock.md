# 381. A beat without a clock

**The problem.** At 300 nodes a quarter of the elections took an extra round. Each node paced itself by its own timer.

All figures here are simulated, with the fixed client: `sim --scenario peak --nodes 300 --peak-seconds 12` (7 where marked), p50 / p99 in ms, and the share of late elections.
One seed unless two are given; seeds differ by up to 100 ms at p99. `a728135` has most of the options behind switches.

| Option | Wait | Late |
|---|---|---|
| each by its own timer (a peak of 30 s) | 1,090 / 1,737 | 0.27 |
| a beat of 107 ms, timed from when half of the witnesses arrived | 1,098 / 1,540 | 0.53 |
| the same, from the times that they state | 1,032 / 1,401 | 0.75 |
| stated times less each creator's least offset, and a late node makes no witness (7 s) | 1,004 / 1,434 | 0.39 |
| the same, but late by prediction alone, whether or not its inputs queue (7 s) | 913 / 2,032 | 0.09 |
| the same, and busy nodes sit out (7 s) | 1,729 / 2,621 | 0.21 |
| a beat of 113 ms | 926 / 1,425 | 0.20 |
| 120 ms, and every witness is made | 963 / 1,393 | 0.26 |
| **120 ms, and none that is a fifth of a round late** | 872 / 1,262 and 872 / 1,253 | 0.05 |
| the same, with steps of equal length | 885 / 1,237 and 893 / 1,294 | 0.05 |
| the same, without asking for the last few events or passing certificates on | 881 / 1,270 and 889 / 1,311 | 0.08 |
| 127 ms | 881 / 1,171 and 897 / 1,270 | 0.03 |

**The choice.** A node takes the moment by which half of the seats had made their witnesses as the round's start. It needs no common clock: an event's stated time is
corrected by the least offset ever seen from its creator. A third cannot move a median beyond the honest values, and the beat stretches for everybody when half are slow.

**My wrong guess** was that a common beat would end the late elections. It doubled them. Rounds got shorter, and the stragglers stayed: each round, a few of 300 nodes are 130 to 200 ms
late, from a pause of the collector and the queue behind it. Printing every witness's lateness beside its share of yes votes showed just those splitting the vote. Such a node does not know that it is late, as the
evidence is in its queue. So it looks at how long its inputs have queued, goes by the last round's start, and leaves its witness out. The other half of the gain is a *slower* beat, which gives slow machines room to drain.
So the processor now bounds the wait.

**A beat can also be too quick for the distance.** At 100 nodes, 69 ms gave 717 / 946 and 80 ms gave 582 / 766. East and west each endorsed their own nearest supermajority, and the round took a third step. Instead of a floor under the beat,
the first step now waits for nearly all witnesses, for at most a median round trip: 627 / 819 at 78 ms. That is not as good as the best fixed beat, but it costs a local network nothing.
It must count only heeded creators. Counting fork bombs' fronts too took `fork-bomb` at 31 nodes from 4 rounds a second to 2.9.

## What it does not help

With a third down, 1,786 / 4,030 became 1,786 / 4,063. Every step then waits for the slowest of 201 nodes, and one of them is always in a pause: a round takes 450 ms whatever the beat.
Asking a near peer for the last few events gained 66 ms at p50, and passing certificates on 25. Taking steps at once, as before, gained nothing at 300 nodes. Not choosing an event that came 250 ms late gained nothing at 31.
