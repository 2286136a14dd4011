# 733. Pulls in vain

**The problem.** With [730](730-bounded-work-for-a-node-that-is-behind.md) on 300 real nodes, no replica fell out of the healthy peak, and the paused nodes were at the front within 10 s. But with a third out, rounds took 550 ms and events 25 KB, where the rules had been sized for 85 ms and 2.5 KB.

| Real, for the median node of each kind | |
|---|---|
| The 60 slow nodes, for 30 s after their links were restored | pulled 2,300 to 4,300 events a second, and got 850 to 1,650 copies. Their links were full, and they fetched one block a second |
| Nodes that restarted | pulled 600 to 1,200 a second, beside the blocks of the same rounds |
| Healthy nodes, with 99 down | got 120 copies a second for 360 events, and asked for 35 relays |

The ration had counted what is wanted, not how often it is asked for. And it lapsed when certificates stopped, as it was meant to.

## What was built

- **`PullBudget`.** Every request for an event is paid for in bytes, also a repeated one. It needs no sign of congestion, since it goes by whether pulls help. One that helps earns two more, or the only holder of a hoard would be asked for three events a round trip.
- The ration and the free gap are limited in bytes too.
- A creator is silent only if three rounds have passed, as well as 400 ms. A node that is behind asks for no relays and no chains.
- A near peer repairs an event only once half of its upload must be over.

## What is known of it

**It has not run on real machines, and nothing here reproduces the flood at its real size.** Which kind of repeat made most of it is not known. By reading it is a new holder's turn, which frees a peer's window without shrinking it.

| Simulated, one run each | Before | After |
|---|---|---|
| `PullBudgetTest`: pulls a second while none is answered | 434 | 156 |
| 100 nodes at the peak, a fifth killed and a fifth slow: relays asked | 6,766 | 728 |
| the same: copies; p99, ms | 164,000; 12,583 | 161,000; 12,517 |
| `hoard-for-one 3x 30000b` at 100 nodes: p99 | 4,080 | 3,965 |
| `withhold` at 100 nodes: p99 | 1,901 | 1,851 |

The run with slow nodes had a first form of the budget, half as large, which only paid a pull back. A simulated link is one queue, so its echoes always show congestion, and the ration holds there.

To double the time between new holders' turns gained nothing in that test (473 for 434), and was not kept.
