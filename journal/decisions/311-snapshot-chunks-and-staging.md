# 311. Snapshots in bounded chunks, beside a good state

**The problem.** A piece was 1,024 records, whatever their length, and members decide that length. At b8db2d5, 1,024 accounts with
512 roles each gave one piece of 1,057,796 bytes, and scattered numbers gave one beyond what a link queues. A ledger also had no state from
the moment that `restore` was called. `SnapshotTest` now has both: `longRecordsTravelInChunks...` and `aGoodStateIsKept...`.

**Options for the chunks.** Only the last was built.

| | Why not |
|---|---|
| The manifest lists smaller subtrees where records are long | Sizes are not certified. A liar's manifest with true roots and another tiling names pieces that no honest peer serves. |
| Answer a long piece with its two children's roots | The same: a liar splits what honest peers do not. |
| Slices of bytes | Nothing can be checked until the last, so nobody can be blamed. |
| Each chunk has a range proof | The donor hashes the whole piece for every chunk. |
| **The first chunk has the leaf hashes of the rest** | At most 32 KB more, and nothing for an ordinary piece. One piece's chunks come one after the other, but pieces come side by side. |

A chunk must be full, which the receiver can check, or a liar could give one record at a time. A single record is never cut, so the bound is
256 KiB and one record. Pages of posts stay whole: 256 bodies of 16 KiB are bounded already.

**Keeping the state.** One atomic write of the whole hot state would need it in memory three times over. So chunks wait in a table, one
record commits them, and the same `Restoration` then runs again in place and finds everything there; a restart does that too. It costs a second
write and hash of what differs. A node without a state skips it.

**Left.** A node whose snapshot nobody serves any more waits for another, as before. It has its old state, but goes back to following
blocks only after a restart.
