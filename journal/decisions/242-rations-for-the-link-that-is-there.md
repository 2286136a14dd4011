# 242. Rations for the link that is there

**The problem.** Seed 4010824 ran the simulator out of 5 GB. Its 28 nodes are told that they have 200 Mbit/s and have 21. Nine liars flood pulls, each is served
a twenty-eighth of the 200, and together that is nearly three times the real link: 3.3 million answers were queued, and the rounds all but stopped for a minute.
[Journal 150](150-a-link-that-heals.md) had met the same in seed 100750 and put it down to the simulator. That was wrong: however a queue is shared out, the node was sending more than its link carries.

**Options.** Only the last two were built. Their figures are from before the mends below.

| Option | |
|---|---|
| Give the simulator the real node's limit on a link's queue | Bounds the run's memory, and leaves the stall. |
| Scale by `Uplink`'s health | It also falls when own events are late, so a node that is merely far would serve a fiftieth. And it changes only when the node signs, which a stall stops. |
| A window for each peer, opened by its echoes | Bounds the queue, but liars keep it full, and a peer gets a status only every 30 s among 300. |
| Cut all rations while the link is clogged and some peer has been refused | The seed served 342,039 events. But a liar that pulls just under its ration is never refused. Found by reading; never committed. |
| **Cut them, and what a peer may save up, while the link is clogged and much is being served** | The seed serves 261,006, and ends after 15 simulated seconds. |

A link counts as clogged when no status, to any peer, has come back without queueing for a second. Liars cannot make an echo early. They can make all theirs late, so that a queue
looks like distance; so round trips that all take over a second count too.

`ThinLinksTest` has ten nodes on 20 Mbit/s, three of them flooding from second 3 to 30. Rounds in those 27 s, at `5c7ba4c`: **3 without the cut, and 123 with it.**

## What failed

Attacking that first form found three faults that no test had. All figures are simulated, of one seed each.

1. **Distance is not a clog.** The rule of one second also lowered `Uplink`'s health. Ten honest nodes, with 600 ms added to every link and no queue, then took no parcels: 2,262 receipts in 40 s for 3,054. It now steers only the rations.
2. **Liars could fake a clog, and stop the rounds on sound links.** Statuses went round the list of peers by a fixed stride, which at many sizes was -1, and a peer that connects anew goes to the list's end. Ten liars of 31 lined up, kept their
   echoes back, and showed their events to half of the others, who could then not pull them: 5 rounds in 30 s. The order is now drawn anew each time round, and a cut takes a second of silence. The old stride had been open to this all along, for the health.
3. **A true but short clog starved repair for long.** After two seconds of delay everywhere, the same liars held the rounds near zero until the rations had grown back. That is a real trade-off:

| p99 in ms, or receipts | 19 nodes, a spike of delay, liars that show half | 10 nodes 550 ms apart, the same liars | 10 nodes on 20 Mbit/s, 100 long posts a second, a flood |
|---|---|---|---|
| no cut (`8a74daf`) | 4,503 | 4,088 receipts | 56 receipts |
| regrow by 0.002 a status (as in `5401d16`) | 16,800 | 1,284 | not run |
| regrow by 3% a status | 12,303 | 1,284 | 3,749, but lighter loads swing to a standstill and back |
| never below twice the payload that comes in | 4,715 | 2,450 | 3,065 |
| **never below three times** | 4,639 | 3,371 | 2,340 |

A spike on sound links is likelier than links a tenth of what their operators said, so the choice is the one that costs the first column least.

**What is left.** Liars on fast links can raise that floor, by filling their own events with replayed actions. Their flood then stops the rounds on thin links for as long as it lasts, as it did before. Not counting their payload would bring back
the third fault. And what peers had saved up is served before a clog can show: 1 MiB each, which costs two seconds at 20 Mbit/s and twenty at 5.

**Two tests failed when the order of statuses changed every run.** In seed 46 a node met the [known exception](../../docs/GUARANTEES.md#limits) and lost its seat, and the simulated operators went on proposing to replace its keys; they now admit it anew.
And `RelicTest`'s bound on lateness, which had been put back on lossy links, met a lost packet again. It now leaves out just the time for which a message was being sent again. That is more lenient there, and the same on lossless links.

## Pulls for chains that do not exist

[Journal 149](149-a-parent-that-everyone-has-dropped.md) left a like fault: a liar used up what a node may ask of it by claiming a long chain, and `RelicLadderTest` had been made to excuse
that. Now a pull that no orphan waits for leaves a quarter of the allowance alone. Rungs pulled late, over three seeds: 8 of 239 before, and 0 of 309. The test excuses nothing any more.
