# 242. Rations for the link that is there

**The problem.** Seed 4010824 ran the simulator out of 5 GB. Its 28 nodes are told that they have 200 Mbit/s and have 21. Nine liars flood pulls, each is served
a twenty-eighth of the 200, and together that is nearly three times the real link: 3.3 million answers were queued, and the rounds all but stopped for a minute.
[Journal 150](150-a-link-that-heals.md) had met the same in seed 100750 and put it down to the simulator. That was wrong: however a queue is shared out, the node was sending more than its link carries.

**Options.** Only the last two were built.

| Option | |
|---|---|
| Give the simulator the real node's limit on a link's queue | Bounds the run's memory, and leaves the stall. |
| Scale by `Uplink`'s health | It also falls when own events are late, so a node that is merely far would serve a fiftieth. And it changes only when the node signs, which a stall stops. |
| A window for each peer, opened by its echoes | Bounds the queue, but liars keep it full, and a peer gets a status only every 30 s among 300. |
| Cut all rations while the link is clogged and some peer has been refused | The seed served 342,039 events. But a liar that pulls just under its ration is never refused. Found by reading; never committed. |
| **Cut them, and what a peer may save up, while the link is clogged and much is being served** | The seed serves 261,006, and ends after 15 simulated seconds. |

A link counts as clogged when no status, to any peer, has come back without queueing for 600 ms. Liars cannot make an echo early. They can make all theirs late, so that a queue
looks like distance; so round trips that all take over a second count too.

**What failed.** At first (`5c7ba4c`) that second rule also lowered `Uplink`'s health. Ten honest nodes 600 ms apart, with no queue, then took no parcels: 2,262 receipts in 40 s for 3,054. It now steers only the rations.

`ThinLinksTest` has ten nodes on 20 Mbit/s, three of them flooding from second 3 to 30. Rounds in those 27 s: **3 without the cut, and 123 with it.** `peak` at 300 nodes is the same run as before, to the millisecond.

**What is left.** What peers had saved up is served before the clog can show: 1 MiB each, which in that test costs two seconds. The smallest ration is a fiftieth of the link that the node was told of, so
a link over a hundred times thinner than that can still be filled.

## Pulls for chains that do not exist

[Journal 149](149-a-parent-that-everyone-has-dropped.md) left a like fault: a liar used up what a node may ask of it by claiming a long chain, and `RelicLadderTest` had been made to excuse
that. Now a pull that no orphan waits for leaves a quarter of the allowance alone. Rungs pulled late, over three seeds: 8 of 239 before, and 0 of 309. The test excuses nothing any more.
