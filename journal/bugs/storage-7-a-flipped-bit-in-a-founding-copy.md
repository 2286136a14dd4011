# storage-7: one flipped bit in a copy of `founded/` stopped the network when somebody read that post

Found by a review. It is a twin of [operate-4](operate-4-a-forged-founding-state.md).

**How it showed.** Two newcomers of six had started from one copy. After one read each gave up its ledger, and the rest were too few.

**The cause.** No post of a founding state was checked until it was read.

**The fix.** All are hashed once, as the state is taken in. A file in the ledger's folder marks that as still to do, so a crash meanwhile does not skip it.

**The test.** `FoundingCopyTest`: a flipped bit, and a false text with a good checksum after a start that was cut short.

**The first case again.** On six real processes both newcomers set the copy aside as they started, and the network went on after the reads.

**The cost.** Speed: a node's first start reads all founding posts, on one thread. That was not measured; with 50 GB it will take minutes, also in the benchmarks that found such a state.
