# limits-2: With no seat to spare, one lagging ledger made the network crawl

**Found by** a model that tested the limits, on real processes. Two of seven nodes were down, and a third one's ledger wrote 5 MB a second. It countersigned up to 580 blocks. Then the network made one block in 5 s, and receipts fell from 9,000 a second to 200, in three of three runs.

**Cause.** The rounds that wait for a lagging ledger have a room. When that was full the node stopped raising its graph's floor, and 50 rounds later it made its events at a crawl. That is meant to make it drop out. It could let go of those rounds only once the peers had left
its graph behind, and a node that every round needs is never left behind.

**Fix.** A node whose room is full, and whose graph keeps up, drops the waiting rounds and votes on if any of these holds. Its ledger then fetches their blocks.

- The last rounds have no supermajority without it.
- It has countersigned one of the last five blocks. Liars may make events and sign nothing.
- Its peers have certified nothing for 2 s. That covers whatever the other two miss, at the price of that stall.

| Other option | Why not |
|---|---|
| Always drop them and vote on | A node whose link or processor cannot carry both events and blocks would never catch up |
| Ask whether a round had just a supermajority of events, as the finder proposed | With one seat to spare that is also true once this node has dropped out, so it would come back at once |
| Keep the waiting rounds on the disk | That disk is probably the slow one |

The checks of signatures held on to their events until the ledger came to them, so they are dropped with the rounds. The room also counted an event by its bytes on the wire, though one without payload takes 3.4 KB among 300 seats. It now counts that.

**Test.** `SmallHeapTest.withNoSeatToSpareOneLaggingLedgerSlowsNobody`. The mutant `a-needed-node-crawls` takes the fix out, and the network then makes no block in 5 s.

At 300 simulated nodes the healthy peak had a p99 of 659 ms with this, and in `blip.json` all 968,214 actions got their receipts.

**Cost.** Such a node receives the dropped rounds twice, as events and as blocks, and its event log grows until its ledger has caught up.
