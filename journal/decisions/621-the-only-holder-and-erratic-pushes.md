# 621. The only holder, and erratic pushes

Liars that never fork keep their seats, so what they can do, they can do again. All figures are simulated, and waits are in ms.

## One node holds what all need

A third give one node a full [allowance](620-one-allowance-against-hoards.md) each, and fall silent. No round ends until all have it, and they pull it from that node in step, so none can help another. Among 300 that is 40 s of its uplink.

Now a node whose link is full answers a pull with the peers that it last sent the event to. They pass it on even while it waits for its parents. The referrer answers for it, or liars could fill an honest peer's room through it.

| `hoard-for-one 3x 30000b`, 100 nodes, one run each | p50 / p99 |
|---|---|
| No referral was made, since the hoard's rounds were certified, and its events went by the lane that can wait | 2,146 / 6,324 |
| Referrals from that lane too, and no waiting in a late round | 667 / 3,735 |

The two were not measured apart. A limit on what a node builds on was tried first, and lost (620).

## A hoarder's debt ran out

With one event a round, a hoarder's batch is short enough to pass for a lost packet. Its debt of one turn then tied with honest nodes', so it was pardoned with them. Slow rounds made its batches shorter still, and the network stayed at three rounds a second.

| `hoard`, 31 nodes | p99 |
|---|---|
| As it was, two seeds, the library | 2,326; 2,293 |
| Four times the penalty for an event out of turn, the same | 1,933; 1,597. Not kept: it also hits every node that returns |
| 400 ms for a push that skips one, three seeds, the fixed client | 2,047; 2,228; 2,244. The debt ran out while the batch waited for parents |
| **A debt that stays at 400 ms** while the creator has sent nothing for five rounds, and for ten after a gap; the median of the same | **1,499** |

A hoarder that names no self-parent shows no gap. That was not tried.

## Returning nodes

They asked peers with full links for 400,000 events a second ([545](545-what-was-run-after-the-collapse.md)), since each peer was asked for ten at a time however often it failed. That window now shrinks to one, and grows to 64 with answers.
`FetcherTest` shows the shrinking. **The flood itself was not reproduced.** Among 46 nodes, of which 15 returned, there was none. There the change made 38,000 pulls for 31,000, and the nodes voted after 14.0 s for 13.7.
Most of it turned out to be [probes](../bugs/623-a-node-that-is-behind-never-caught-up.md), which no window limits.
