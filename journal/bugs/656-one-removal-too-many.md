# 656: one removal too many lost all released history

**How it showed.** By reading, and then in `SealedHistoryTest`. A removal was refused only if some period had too few holders *already*, and only then was a period coded again.
So the removal that did the harm always went through. Below 16 data shards the code has no margin, and what has too few holders cannot be read without the liars.

| Votes, with one seat that forges its shards | Shards needed | Honest ones left |
|---|---|---|
| Six seats shrink to four, however slowly | 4 | 3 |
| Nine shrink to five | 5 | 4 |
| Two of four leave before their successors have taken their shards over | 2 | 1 |

A disk that fails in place of the forger does the same, until the seats have coded the period again. The tests had missed it: their liars were healed before each removal, and a period was audited only once it had settled.

| Option | |
|---|---|
| Code every period again at each change of roster | Every seat would fetch all history each time |
| Removed seats go on serving their shards | A co-op that leaves may switch its machine off |
| Count the holders that the removal would leave | Chosen. Alone, it would refuse the second of those votes for ever |
| Code again once the roster could not spare one more holder | Chosen as well. Four shards are then coded again at eight seats, where it was ten |

A seat that does not hold a period is never needed for it, so dead seats can go first. The last 64 blocks are left out of the count, or a hold that is a moment late would fail a vote.

`RecoveryTest` swaps two seats of four, so its operators now try a refused removal again.

**What is left.** Nodes keep those 64 blocks whole only if `snapshot-blocks` is 8 or more, or their `history` has room for them.
Admissions are not held back: a roster that grows from four to ten before its periods are coded again allows three faults, and they outlast two.

**The first form of the guard could refuse for ever** (seed 35). A seat that is admitted, or admitted again, may have no place in an old edition. So the holders stayed too few for a removal, while the rule that codes a period again assumed that all seats would come to hold it.
It now assumes that only of an edition that was sealed in this epoch, for a roster of this size.
