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
