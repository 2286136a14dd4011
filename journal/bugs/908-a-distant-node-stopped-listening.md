# 908: A distant node stopped listening for good

**The problem,** found by reading [831](../decisions/831-a-link-that-is-too-thin-for-the-events.md). A link counts as lagging while no echo comes within 250 ms. That is always so for a node that is merely distant.
After a long pause or a partition such a node stopped its peers' pushes, and never asked for them again. It followed the blocks and served, so nothing looked wrong.
When it was needed, it had to pull the whole depth of the graph. Parents are found a round at a time, so that takes 48 round trips in a small roster, and 20 at 300 seats.

Simulated, 7 nodes. Two have 300 ms of delay, and are cut off or paused for 9 s. Twelve seconds later two others lose power. One run each:

| Whole seconds without a certificate | Partition, seeds 1 and 2 | Pause | All five near nodes lose power, and three return |
|---|---|---|---|
| As in 831 | 20, 21 | 22 | 20 |
| With no `Subscription` | 1, 0 | 0 | 2 |
| **Now** | 1, 0 | 0 | 2 |

A restart did not set it off, nor did a pause of 4 s, in which the links kept all that was sent.

**The mend.** A node stops the pushes after a second only if its link is also congested. Otherwise it listens for two depths, by when its floor has passed the gap. And it always tries again after 30 s.
`DistantNodesTest` fails without the first rule. `OverflowingDownlinkTest` passes unchanged. What the tries cost a link that stays thin was not measured.

## What stayed open

It is mended in [promises-2](bug-promises-2-a-distant-node-is-needed.md).

With 600 ms of delay, a node seems congested just after a gap, and stops the pushes. Needed within the next 30 s, it held up the network for over 32 s, until the run ended. That case is an expected failure.
Nodes that had rightly stopped, with 300 ms of delay, held it up for 21 s, under the second variant below.

| Tried | 600 ms, at 4, 7 and 10 nodes | `OverflowingDownlinkTest` |
|---|---|---|
| The congestion must last 1 s | still stalls | not run |
| It must last 2 s | as with no `Subscription` | **fails:** height 53 of 196 |

So echoes alone do not tell the two links apart. The cause to mend next is the slow way back: a node whose peers stand still could ask for all the slots above its floor at once.
