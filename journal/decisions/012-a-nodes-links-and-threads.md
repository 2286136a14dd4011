# A node's links and threads

**The problem.** One node must carry 299 peers and 40,000 actions a second on four cores, and dozens must share a machine
in the lab.

**The choice.** One thread for all links (TLS, frames, decoding), and one each for the replica, the log and the ledger; a
pool for events' signatures, and another for clients'. Handshakes have a thread that exists only while needed. The replica
could have run on the links' thread and saved a hand-over. That was not built: by the figures below the links alone take
nearly half a core at full size.

All figures are from throwaway drivers that are not in the repository, on a 32-core machine that others were loading
heavily. `commons bench` is the measure to repeat.

**Links at full size.** One `Mesh` with 299 peers in a second process, over loopback, with no replica behind it. Each way
went 3,000 messages of 2.2 KB and 1,000 tiny ones a second, nearly all flushed singly. The process used **0.44 core**. From
cold, all 299 handshakes took 2.5 s.

**A node at the peak.** Four processes, each told it has four cores, with wide gossip, 20,000 members, and 40,000
transfers a second over 32 connections. Cores used by one node in the second half of 20 s:

| signatures: events / clients | ledger | replica | API | links | log | collector | compiler | all |
|---|---|---|---|---|---|---|---|---|
| 1.41 / 0.52 | 0.26 | 0.14 | 0.12 | 0.06 | 0.02 | 0.07 | 0.14 | **2.76** |

The wait in that half was 195 ms at the median and 466 ms at p99. In the first half, with cold JVMs, 63,582 of 400,000
actions were refused as overload. A freshly started idle node used about 0.1 core, in about 40 threads after load.

**A wrong guess.** With one connection to each node, the same load was not carried. Clients' checks then shared the events'
pool, so queueing behind events seemed to be the cause. A pool of their own did not cure it: a connection gets one short
turn at a time, and on that crowded machine that came to about 7,000 actions a second. Eight connections a node did cure it.
The separate pool stayed, because it bounds what a flood of clients can take.

**What failed.** 64 processes were started once, when the machine's load was already 70. The load rose to 280, linking took
about 45 s, and links were dropped as silent until it was done. Some nodes never started, because founding one node rewrote
the genesis file while another was reading it; that is fixed. The run gave no figure, and was not repeated.

**Who calls whom.** The higher id calls, and the newer of two links wins. Letting both call would bring a restarted node
back up to a second sooner, but needs a rule for crossed calls that also works when the older link is dead. It was not built.
