# shards-1 and history-1: a newcomer claimed shards that it never fetched

**Found by** two testers of history, on real nodes. The first saw the false claim (history-1), and the second the loss that follows once no node has a whole copy (shards-1).

**How it showed.** Four founders admitted two seats, and one founder was removed while a newcomer filled in. The newcomer then served with the heads of some periods and none of their shards.
Another founder lost its disk, and the ledger allowed a second removal. In one run of four, no node gave 6 of 98 receipts, and all stayed ready.

**The cause.** A repair looked up the seat's place twice. At its start the newcomer had none, and fetched nothing. At its end it had the leaver's place, and claimed to hold the period. A conviction frees a place in the same way.

**The fix.** Each repair or coding looks its place up once, and gives it back with the edition, as a `Holding`. A claim is made from that alone. If the seat has another place by then, the work begins again.

**The same mistake elsewhere,** found by reading:

| Where | What it took for a shard | Now |
|---|---|---|
| An erasure's edition, which rewrites only the parts that change | The parts of a place that it looked up after the repair | It keeps the place that was mended |
| A running node's pruning | A head, which a seat without a place has too | It keeps its whole copy until it is a holder, or has checked the period |
| `commons prune`, and a start on a full disk | The name of a head | It reads back every shard of the periods that it would drop |

The warning "Check the disk", which a tester saw 61 times with sound disks, was logged for a seat that had only just been given a place. Only a holder logs it now.

**Tests.** `ShardHoldersTest` holds the newcomer's questions for certificates back until the removal is enacted, so the race is lost every time.
Without the fix, its first test finds the false claims, the second loses blocks, and `aStoppedNodeKeepsItsCopy...` prunes the last copy.

**The cost.** `commons prune` reads this seat's shards of all that it drops.

**Left.** A false claim that an older release has made stays in the ledger. The first survey after the upgrade finds a head without parts, and the node is not ready until it has them ([history-2](bug-history-2-ready-without-shards.md)).
