# 880: Three hundred real nodes, after the work on returns

## The first run

**The questions,** written before the run.

1. In [780](780-three-hundred-real-nodes-again.md), 99 restarted nodes needed a minute to sign again, and that was the p99 of `crashes.json`. Starting, fetching and replaying are now quicker. Are 99 nodes that return at once back before the next fault?
2. Do the early block and the quicker change of epoch gain on real machines what they gain in the simulator, healthy and with 99 liars?
3. Does a final check run to its end?

One machine cannot say. It can restart one real node at the peak, but not 99 that draw on the same 201, and the simulator has missed every earlier cause. The set-up is that of 780.

At `b07b5aaa`, one run each, with our client. The hosts kept back 0.1, 0.5, 3.3 and 7.3% of the processor (p10, p50, p90, worst). `crashes.json` had 40 s more of healthy peak before its first fault.

**`liars.json` met its aim:** 737 / 2,081 ms, and none of 5,118,763 actions given up. The worst second, at the first conviction, had a p99 of 4.2 s. While 24 withheld, it was 1.7 s: a liar's members lose 0.7 s, and then wait as everybody does. Its check was cut after 25 s.

**`crashes.json` did not:** 1,425 / 20,447 ms, with none of 7,042,779 given up.

| Second | | p99 by the second, s |
|---|---|---|
| 20 to 70 | Healthy. The early block took applying from 52 ms to 8 | 0.84 to 1.2, and twice 1.5 |
| 70 | 99 are killed. Two more had disks that took 220 ms for a sync, so 101 were faulty | 4.8, falling to 1.3 |
| 100 | They are started, open in 9 s, and replay 75,000 to 85,000 actions a second against 40,000 new ones, on full machines | up to 4.3 |
| 140 | 60 are paused, while 91 are still far behind. **No block is certified for 15 s** | 18 |
| 165 | 60 are slowed. Pushes fill their links, so that they get no blocks | 25 |

The last node had filled in what it skipped only at second 275. Fifteen of the sixteen shares' checks ended, and found nothing. The first had waited for that node, and was stopped.
What had held the first share up in 780 was no statement: it asked 300 nodes for their first block, one after another.

## Signing a block without executing it

The stall needs 100 ledgers that are paused or behind, though 240 nodes were voting. A node could sign a header that over a third have signed, since one of those is honest. Certificates would then need only 100 current ledgers.
It was not built. A certificate would show one honest node that can derive the block again, where it now shows 102, and both the wait before a node answers reads and a rescue's plan rest on that.

## A gateway that learns

In the runner each account has a failover policy of its own, even on a co-op's shared connections. One policy for each gateway would soon avoid a liar, and would probably lower the p99 of `liars.json`. It would only make the measure kinder, so it was left.

## The second run

**The questions,** written before the run.

1. Returning nodes now write a snapshot into their memory, and slowed ones ask for blocks in place of events. Neither can be tried at size on one machine. Does `crashes.json` now pass without a stop?
2. What are the figures of the last code, healthy and with liars, and do their checks end?
3. What does version 1 have on the same machines? Until now the versions have only been compared across hosts that differ by a factor of two.

At `c2304f63`, which became `3b980991`. One run each. The hosts kept back 0.1, 1.2, 4.5 and 16.5%. Nothing was given up.

| | p50 / p99, ms | The final check |
|---|---|---|
| The peak, for 50 s | **721 / 1,081**; at 8,000 a second, 606 / 889 | Every promise kept, in 35 s |
| The same, with the fixed client | 688 / 1,049 | Not run |
| Version 1, with the fixed client | A p99 of 2,073 to 2,114 on six client machines, and 2,359 and 3,293 on the others | Unfinished after 75 s, so it wrote no record and there is no p50 |
| `crashes.json`, with the two nodes of one sick machine among the killed | **1,393 / 7,274**, and 23.6 s at most | Every promise kept |
| `liars.json` | **766 / 3,949**, and 22.4 s at most | Every promise kept |

Version 1's figures are from its logs at second 70 or 80, and include the first 25 s at a fifth of the rate.

**The healthy p99 has not moved since 780.** The medians of the stages were 74 ms in the mempool, 463 ordering, 13 applying, 108 certifying and 9 answering. So the early block gained its 40 ms, and the timing of tickets nothing that shows.
A node took 2.01 cores at the median, where it had taken 1.86. Without the floor on a round's length there were 11 rounds a second at 8,000 actions, for 10, and the wait was no shorter. Putting the floor back is worth a try.

| Second of `crashes.json` | | p99 by the second, s |
|---|---|---|
| 30 | 99 are killed. Rounds fall to 2.4 a second, and need 25 s to reach 6. **So the sick nodes of the first run were not the whole cause,** and this is worse than the 2.3 s of 780 | 4.5, falling to 1.3 |
| 60 | They are started, and open in 10 s. One took 13 s for its snapshot, and 13 more for the blocks after it | 3 to 5 from second 75 |
| 100 | 60 are paused, while 62 others still lag. Certificates stop for about 5 s | 8 |
| 125 | 60 are slowed, while the paused ones are still behind. At most 7 nodes stopped their pushes during the fault, and 41 only as it ended | 11 |

With no seat to spare, or few, each step is too slow by a few seconds, and the next fault lands on its backlog. Next: find what slows the rounds after the kill, open from a mapped file, and see why slowed nodes do not count as congested.
The client machines were full for 57 seconds between them.

**`liars.json` was worse than in the first run,** and the cause is not known. Fourteen of the sixteen shares had a p99 of 1,982 to 2,261. The two on the first site's client machine had 4,227 and 5,702, rising from second 100 until the lies ended.
That machine was full for 4 s, and carries a fifth of the load. The nodes' metrics of this run were not copied, so it cannot be told whether the machine was at fault or the code that came between the runs.

## The verifier

Beside these runs, `lab/signatures --count 5000000` ran from seven fresh seeds at `836434b9`. All verdicts were the library's: 35.2 million signatures at each of 8, 4 and 2 lanes, so 105.7 million checks in all.
