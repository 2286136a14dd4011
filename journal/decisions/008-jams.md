# Jams that feed themselves

**Problem.** Once waits pass two seconds, every client sends its action to four more nodes, every two seconds. Whatever
first slowed the network is then beside the point. `crashes.json` on 31 real machines (10 killed at the peak, back after
30 s; every link capped at 200 Mbit/s, clients' traffic included) collapsed five times. Each run was stopped once it had
collapsed, so none has a verdict on the promises. The figures are those of the busiest of eight client machines.

| Run | What it showed | What was changed |
|---|---|---|
| 1 | Steady at p99 3.2 s with ten nodes down, then a collapse 10 s after they returned. Each node had handed on 4 million items, nearly all declined and handed on again, and held 75,000 actions. | Parcels get a quarter of the link at most. The outbox holds only what it settles in 3 s. Catching up gets only what gossip leaves. A node whose link is clogged still carries a little, or nobody would. |
| 2, 3 | The same. Samples every 2 s showed each returning node pulling 1,500 old events a second, which starved the blocks that would have made them needless. | A node that is far behind at the peak listens and does not pull. |
| 4 | Worse: it now jammed while the nodes were still down. | A node sits out only if the others are enough. Nothing is pushed to a peer that is far behind. Old events are served from the spare share. |
| 5 | Still jammed, swinging between refusing everything and taking everything. | See below. |
| 6 | No collapse up to second 100, where it was stopped: p99 3.2 s, through the kill and the return. The returning nodes were only slowly gaining. | They get a larger share. |

**The wrong guess behind runs 4 and 5** was that refusing early protects the network. A refusal costs the client two
seconds and the network four copies. Two tests that were meant to be kind had become triggers: a link counted as clogged
after 100 ms of queue (tightened for the simulator's `weak-uplink`, where it helped), and every node refused clients when a
certificate was one second late, which with no node to spare any one slow machine can cause. Now a link is clogged at
250 ms, and a node refuses after one second only for its own backlog, and after three for the network's. The two were
changed together, so which mattered more is not known.

**The simulator had shown none of runs 1 to 5.** It charges no processor time, and its clients do not share the nodes'
links. It did show two others:

- With 99 nodes back at once, each filled its own link with pulls, took the delay for loss, and asked eight more peers.
  Pulls are now limited for each peer asked.
- After a stall, probes for forks used up that limit, and the round did not end for 9 s. They now get only what is left.

**Copies.** A node remembers roughly which actions the graph has just carried (`Sightings`), and watches such an action
rather than carry it again. That removes copies of slow actions, but not the four that arrive together when a home node
is dead: with a third down, the graph carries about 1.4 times the actions.

**Still open.** Nothing puts gossip ahead of clients' answers on a shared link, and a storm of refusals alone can fill
a small network's links.
