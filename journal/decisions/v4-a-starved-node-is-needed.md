# A starved node is needed

**The problem.** On [300 real nodes](v4-where-the-time-goes.md) the kill of 99 stopped receipts for 8 s, for one node whose host kept 61% of its processor. The simulator had said 2 to 3 s.

**What the probes show.** Such a host slows each thread alike. The replica's thread got at most 0.38 to 0.45 of a core, and among 300 at the peak it needs 0.35. Nearly every node that lost over 40% was at the edge of the graph.
Of the 8 s, [five were a wait for the ledger](../bugs/bug-v4-a-needed-node-waited-for-its-ledger.md), and three went into admitting 7,000 events.

**The method.** One real node among 299 played ones. From second 20 it is stopped for 60% of the time, in slices of 9 to 27 ms. Then 99 peers die.

    ReturnBenchmark lab/src/test/resources/needed.json --nodes 300 --node-heap-mb 2048 --dir FOLDER --stolen 0.6 --stolen-from 20 --needed-at 36

It drops out as the real one did: its inputs queue for 2 s, it sheds messages, it stops its peers' pushes, and its ledger lags.

## The changes

| Change | Why | By itself |
|---|---|---|
| **The graph never waits for the ledger** | See the bug | Simulated, 100 nodes, a ledger that stands still: blocks go on in the second after the kill, and without it not within two |
| **A starved node goes on listening** | Its echoes are late in its own queue, and not on the link. It stops only when they take 2 s | Real: coming back took about 0.6 s of the thread with the events at hand, and 1.0 to 1.25 s with pulls |
| **Far above the graph, 16 events of a round look for all missing parents** | Each of 300 had noted the same 300. Only while the node is starved or awaited | Real: that had taken 25% of a starved thread. In a needed one it fell only from 13 to 11%. No test fails without it |
| **Nothing is pulled again while chains wait unread** | Their patience of a second ran out in the node's own queue. Events that are wanted by their hashes wait for the chains too | Counted in `NeededNodeTest`: under 230 duplicates, for 1,904 |
| **The links' thread checks pulled events too** | In batches, where the replica's thread had checked one by one | Real: 12% of the needed thread |

A liar that keeps a node starved can now put off its single pulls for 5 s, where it was 2.

## The longest time without a block

Real, but the machine's load stood between 80 and 200 on 32 cores. So the played peers were often slow, and the node got 0.2 to 0.37 of a core. Its state at the kill is chance, and decides most.

| Seconds | Before (`dc48c231`) | After (`8a6e75c2`) |
|---|---|---|
| In turn, with the kill at second 34, 37 and 40 | 2.1; 9.1; 2.8 | 0.9; 2.5; 1.3 |
| Earlier single runs, at 24,000 to 40,000 actions a second and with 60 to 64% taken | 3.3; 11.4 | 1.9; 2.4 with parts of the change, and 2.3 with all |
| With 70% taken, and only the first, third and fifth change | | 6.2 |
| Kept from all pushes for 5 s, with 0.2 to 0.3 of a core, and earlier forms of the fourth | | 5.2; 4.1 |

The later build also has a replica that is a fifth cheaper for other reasons. In the runs that took 2.8 and 2.5 s the played peers were so slow that the node had not dropped out.
**The aim of 1.5 s is met only if the node is still near the graph.** On the real run's worst host expect 2 to 3 s (calculated from the thread's time). 300 real nodes had not run it when this was written.

## Not built

| | Why |
|---|---|
| A needed node stops its ledger and its blocks | The first guess. In the real freeze its replica's and links' threads waited for a core for only a tenth to a fifth of the time, and the ledger was the one way out. Checking blocks is a ninth of the needed thread. It would help more under a quota for the whole process |
| A starved node gives up its ledger before the graph | It has threads of its own, and the replica's one thread is what is short |
| No check of tickets in certified rounds, a seventh of the thread | The node could then build on an event that its peers reject |
| Peers keep a few rounds below their floors | A fifth more memory for the graph, and still a guess at how stale a height can be |
| Voting from names, or from a shallow graph | [As before](v4-a-needed-node-comes-back.md) |

**A wrong guess:** that the room for ordered rounds had filled. It is 128 MB or more, and was never near that.

## Why the simulator was too kind

Its threads do share the throttled processor. But it charges the replica's thread 5 µs for a message, and the rest only when an event is admitted. To keep an event waiting, to look for its parents, to sweep the buffer and to check a pulled
event's signature are free there. So falling behind costs nothing more, where it really doubles the cost of an event, and its needed nodes had to be made deaf by hand. Their ledgers were then level. The model is unchanged.

## The other returns in that run

Real, from the logs of the 81 nodes that were restarted and not paused. Seconds, at the median, p90 and worst:

| Vote | Have their state | Then take a snapshot, for | Then replay, for | Answer |
|---|---|---|---|---|
| 11, 15, 35 | 14, 23, 43 | 12, 19, 31 | 12, 41, 71 | 39, 80, 145 |

The last are last because their ledgers replay hardly faster than the peak. Their members go elsewhere, and from second 68 on under 3% of all actions waited over 2.5 s. Most of those were sent around the pause,
when [skipped blocks filled the returners' links](../bugs/bug-v4-skipped-blocks-filled-a-voters-link.md), among other causes. A node that was paused still pulls about as many events twice as once, for some seconds. That is unchanged.
