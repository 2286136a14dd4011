# k-54: A node that returned into an overload stayed behind

**Found by** a review, as [load-13](load-13-a-return-into-an-overload.md).

**Cause.** [542](../decisions/542-nobody-waits-for-a-slow-node.md) held that replaying a block costs what making it does, so that only the others' waiting, or blocks of changed records, could help. That is wrong.
A block has no signatures to check and no copies to drop, and took 5.6 µs an action against 7.3 (`Costs`). A trace showed the node gaining quickly until its graph had rejoined.
From then on it ordered every round itself, and gave that to its ledger at the full price.

**Fix** (`ReplayChoice`). Once a block has waited 2 s for a ledger that is over five blocks behind an honest peer, the node fetches blocks until it is within five. It keeps its own rounds back meanwhile, but only while the ledger has two blocks to work on.
So peers that serve nothing cost it no time. It votes all the while, and nobody waits for it.

| Blocks behind, simulated, with ledgers that apply 0.8 of the load. The node starts in second 8 | Second 15 | 20 | 25 | 30 | 35 | 40 |
|---|---|---|---|---|---|---|
| Before | 33 | 23 | 34 | 14 | 24 | 11 |
| After | 31 | 10 | 9 | 3 | 6 | 4 |

Three more seeds first came within ten blocks in seconds 23, 26 and 28.

**Test.** `ReturnIntoAnOverloadTest.andIfTheyHaveNone` was expected to fail, and passes unchanged. It asks for that by second 25, so it is near its limit.

**Cost.** Such a node downloads the actions twice, in events and in blocks. A node that replays more slowly than the others apply still stays behind until the load falls.
