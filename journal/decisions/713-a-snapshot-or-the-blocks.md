# 713: A snapshot, or the blocks

On 300 real nodes, 99 were killed for 30 s at the peak and took 16 s to start. They were then 1.8 million actions behind, under the limit of 2.5 million, and so replayed. The median one was as far behind 20 s later,
and when sixty others were paused, too few ledgers could sign. It applied 47,000 a second with its applier 41% busy. Its link brought 155 Mbit/s, of which only about 50 were blocks.

## What each way costs

Real: one run of `LedgerBenchmark return FOLDER 45` with 2 million members, on a starved machine.

| | Fetched | Core-seconds |
|---|---|---|
| Replaying | 213 MB | 21.5 |
| A snapshot | 80 MB | 18.9, with the donor's |

So the processor breaks even at about 0.7 actions for each account, and the link far earlier. That is now the limit, though never under a million. At ten million members it rises to 7 million.

## What it gains

Simulated, one seed: 31 nodes at the full peak, of which a third are down for 45 s. Seconds from their return, start included, median and worst.

| | Votes | Signs | Holds all history |
|---|---|---|---|
| Replaying, as before | 15, 16 | 41, 54 | 41, 54 |
| Replaying without voting first | 39, 56 | 40, 56 | 40, 56 |
| A snapshot, of the 200 MB that the simulator always sent | 14, 16 | 44, 54 | 121, and **one node was still at it when P6's time ran out** |
| **A snapshot of the measured size, with lines fetched ahead** | 14, 16 | **35, 45** | 82, 99 |

The gain is modest, and the aim of 20 s after opening is missed. It should be larger where the link is as full as it was, but it has not run on real machines. The price is 420 MB of blocks and chains afterwards.

**The failure in the third row was an old fault.** A gap's lines came 8,192 actions to a round trip, since each answer is checked against the one before. Four more stretches are now asked for meanwhile.

**A wrong guess.** Sharing each piece's hashes out among the processors ([712](712-ten-million-at-the-peak.md)) cost a starved machine a third of its time in waking threads. It is gone, and accounts without a tree are no longer decoded.

**Next.** Installing writes all changed pieces and loads the whole state again. Patching the cells in memory would leave little but the download.
