# A needed node's graph waited for its ledger

**Found by** [300 real nodes](../decisions/v4-where-the-time-goes.md), where the kill of 99 stopped receipts for 8 s. That was put down to a starved thread and to duplicates. Five of the eight seconds had another cause.

**Cause.** A node learns its peers' heights from their shares, and a share names the height before the block that it signs. So when rounds stop, nobody hears of the last certificate until statuses have come round, which among 300 takes 15 s.
The probes show it: 200 nodes had certified block 1047, and all took the network to be at 1046. The needed node hung its floor from 1046, and so waited for a round that the others had just pruned.
Only its ledger could raise the floor, and that was 33 blocks behind. It was level at second 35.3, and the first events were admitted then.

**Fix.**

- Once rounds have stood still for as long as [the spare seats allow](../decisions/v4-a-needed-node-comes-back.md), a node sends its status to the peers that have dropped out, once for each height (`Gossip`).
- A node that is awaited skips to that height at once. Before, a ledger that was under 20 blocks behind was waited for (`VoteFirst`).
- If its room for ordered rounds is full, it lets the certified ones go and fetches them as blocks. Before, it stopped voting.

Nothing new is believed: the height is still one that more peers claim than can be lying, and a node whose peers then lose that block starts again.

**Tests.** `SuddenlyNeededTest` fails without the first and without the second, and each has a mutant. `VoteFirstRoomTest` has the third. [One real process](../decisions/v4-a-starved-node-is-needed.md) had stood still for 11 s, four of them idle.

**Why the simulator had missed it.** Its needed nodes were kept from the events, but followed a light load's blocks with ease. Their ledgers fetched the last block within a round trip.
