# 542. Nobody waits for a slow node

**The problem.** On 300 real nodes some twenty were starved by their hosts. For their sake `SharePacer` ([load-13](../bugs/load-13-a-return-into-an-overload.md)) had every node hold its shares for 2.6 s at the median.
Those nodes also fetched one snapshot after another. `SharePacer` is gone, and with it the liar of [load-17](../bugs/load-17-a-liar-that-replays-for-ever.md).

That leaves the question that it answered. Replaying a block costs the ledger's thread what applying it does. Where signatures are the limit, a node that follows blocks gains, since it checks none. Where that thread is, it gains nothing.

| Weighed | |
|---|---|
| Always leave a tenth of the ledgers' time free | Every overload pays, whether anybody is behind or not. To make up 5 s in 16, as the test asks, takes a quarter. Not built. |
| Send each block's changed records, and run no rules | The only way to come level at no cost to the others. It belongs in the ledger's cells, which are about to be replaced. Not built. |
| Skip to a snapshot as soon as replaying gains nothing | **Built** (`CatchUp`). The lag becomes the time that a snapshot takes. |

`ReturnIntoAnOverloadTest`: four simulated nodes whose ledgers apply 0.8 of the load, and one is down for 5 s. One run each, and each row adds to the one before.

| | Blocks behind, 14 to 18 s after its return |
|---|---|
| with `SharePacer` | 2, and everybody's p99 is 23 s instead of 14 |
| without, skipping to the newest snapshot | 87 to 97 |
| the ledger drops the blocks that it is about to skip, and the node waits for the next snapshot to be cut | 17 to 20, and 138 once it fills in the gap |
| the gap waits until the node is level | 15 to 20, and it stays there |

The first guess was useless because the snapshot stood in the ledger's queue behind 32 blocks. A real node had the same queue.
The simulator's snapshots were always those of 2 million members. They now have the run's own size, unless a disk is lost in it.

**So the node serves and votes again, but does not come level until the load falls.** `andIfTheyHaveNone` asks for under 10 blocks, and is now an expected failure.
With 2 million members a snapshot takes as long as 2.5 million actions, so there a node that is less far behind only keeps its distance.

**One steady role.** A node that falls behind again after a snapshot skips no more until it has made up a tenth of its lag. In `CatchUpTest` one of half the speed takes one snapshot in an hour.
The real run was too short to pass the replay limit, so by reading its snapshots came from the other rule, for a node that is given no block for 10 s. That rule now leaves out a ledger that has its next block and is only slow.
