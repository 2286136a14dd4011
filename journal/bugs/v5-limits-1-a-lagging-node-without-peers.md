# limits-1: A lagging node that lost its peers ran out of memory, again at each start

**Found by** a model that tested the limits, on real processes. A node of 3 GB had fallen 4.6 and 5.3 million positions behind during pay runs, since its ledger wrote 3 MB a second. It ran out of memory 7 to 20 s after it was
cut off, and again 10 to 25 s into a start without peers. So did one of 8 GB that was 11 million behind.

**Cause.** The ledger was given every ordered round, and applied them all. With peers it would have replayed their blocks instead, each with its certificate. Without them no certificate came, and every block kept its undo logs, outcomes and lines: about
500 bytes a row. The bound of 128 rounds did not hold, since the graph had run ahead of the ledger.

**Fix.** The ledger's writer begins no block while the uncertified ones fill an eighth of the heap. [The decision](../decisions/v5-one-budget-of-memory.md) has the options, and why that cannot deadlock.

**Tests.** `SmallHeapTest` runs whole nodes in simulated time. In one case a lagging node starts without peers. In two others every block is larger than the share: with no seat to spare, through a change of roster, and after all have lost power with long logs.
The mutant `uncertified-blocks-fill-the-heap` takes the fix out: the node then holds 602,075 bytes after 3 s of lag, where its share is 131,072.

**Still open:** a rescue from such a ledger holds all the blocks that it derives.
