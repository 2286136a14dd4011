# 170. A third of the nodes come back at once

**The problem.** On 100 machines, 33 nodes that had missed 200 MB of blocks received up to 1.7 GB each, took 145 s to serve, and the whole network fell
into overload (journal 097). No scenario had a return in the middle of the peak, so `third-back` was added. It showed the same at once:
1.7 GB each, and waits that grew for as long as the peak lasted.

**Four causes**, found from each second's bytes by kind of message:

1. **The donors gave too little ever to finish.** They kept gossip and catching up within 65% of their links. Pushing to a third more peers took
   nearly all of that, so each gave its minimum, a tenth. Among the returners that is 5 MB/s each, and the blocks grow by 5.6.
2. **Blocks were fetched twice.** One of 2.5 MB took a donor's allowance for a second, so its next answer missed the 2 s timeout and was asked
   for elsewhere. And each went out whole, holding up the donor's events for 100 ms, in a network with no node to spare.
3. **A listening node pulled events that it did not need**, a thousand a second: those of rounds that it was about to get as blocks, and those that
   were merely queued on its own link. Near the end its room for a busy peer's orphans ran out, and it pulled what it had dropped.
4. **Carriers declined parcels.** Their room followed the mean load of all that listen, but only two thirds of those carry.

**What was changed.** Donors give what gossip and parcels leave of 80%, in slices of 64 KB. An answer that is arriving is waited for, and
about 10 MB at most are asked for at once. A listening node pulls only from the round in which it began to listen, and only once that round is certified; it has twice the
room for orphans. Carriers count who carries.

    ./commons sim --scenario third-back --nodes N

| Nodes | Code | Seconds to serve, median / max | MB by then | Seconds to sign | p99 at the other nodes, ms |
|---|---|---|---|---|---|
| 31 | `425c2b1` | 81 / 119 | 1,742 | 97 / 122 | 4,751 |
| 31 | with 1 and 2 mended | 28 / 37 | 517 | 39 / 43 | 2,573 |
| 31 | with all four, on `caa9f31` | 18 / 19 | 275 | about 33 | stopped early |
| 100 | `425c2b1` | 87 / 106 | 1,687 | 100 / 133 | 3,091 |
| 100 | all four, just before `09316a5` | 18 / 25 | 292 | 34 / 38 | 1,632 |

One seed each. In the first and fourth rows most nodes served only once the peak had ended, 60 s after their restart. The third and last rows also
have `caa9f31`, which carries a retried action once, and so lightens the gossip by almost a third; no run separates that from causes 3 and 4. Nor does any
run separate the slices from the larger share.

These runs had a depth of 50 rounds. It has since been cut to 24, which halves the time for which a node only listens; docs/BENCHMARKS.md has 300 nodes with that.

**Not built.** For the depth of the graph a node still gets each action twice, about 110 MB at 50 rounds. Two ways round that were dropped on paper:

- *Events without their payloads*, for rounds that are certified. The node would sign some 15 s sooner. But a node must be able to derive again, from
  its own log, every block that it has signed (P1), and must never build on a payload that nobody holds. Both arguments would need redoing.
- *Blocks as lists of events*, which the listener holds already. It would have to check their signatures, or trust a list of forgeries that it cannot
  check before applying.

**Still there.** When the floor arrives, the node admits all those rounds in one go on the replica's thread. The simulator charges nothing for that. At 300
nodes and 24 rounds they are some 19,000 events, which by journal 093's costs is about three seconds in which the node's own clients wait.

**Wrong guess:** that the returners' signature checks were to blame. They check none in blocks, and none in events of certified rounds.
