# storage-21: an erased text stayed in evidence, in the founding state, and in folders that were set aside

Found by a review, and as promises-9 and promises-10 by the check from outside.

**How it showed.** A day after 53 erasures, 49 of the texts were in one node's `ledger-damaged`, and 52 in another's `events-damaged-TIME` (promises-9). After a forger's conviction, the posts that its event carried were in a block for good (promises-10).

**Cause.** Nothing removed what a node set aside. An event's payload has one flat hash, so the evidence against a forger must hold all of it.

**Fix.** `SetAsideSweeper` empties those folders after 12 hours of block time, and only while the node waits for nothing, since they may hold a last copy.

**The evidence.** A payload's hash is now the Merkle root of its items, and a forgery shows only the first forged item, with its path (`Excerpt`). A post counts in its bare form, since the forged item may itself be a member's post with a spoilt signature. All that follows an item shorter than a signature is one leaf, so that a
liar's few bytes cannot cost many hashes. Evidence is now 18 KB at most, so the rule that gave a block 24 MiB for it is gone, and every forger of a round is convicted at once.

**The founding state.** Every six hours, and at each start, a node writes those files of its `founded/` anew that hold an erased text, with an empty record in its place (`FoundingTexts`). Whoever starts from such a copy checks all the rest,
and counts that page as missing until its peers or the blocks have settled it (`FoundingCheck`). So a lying copy can only make it fetch.
A tester found that such a node then left the whole page to the archives once it was released, though it had the other 255 texts. It now gives what its disk has (`FoundingCopyTest.andGivesTheRest...`, seen to fail before).

**What no node can mend.** Backups of `founded/`, the imported sheet, and a text that a liar copies into an item that is no post, as anybody may copy it into a new post.

**Tests.** `SetAsideSweeperTest`. `ArchiveFaultsTest.noBlockHoldsATextOnceItIsErased` was the expected failure, and passes. `PayloadTest`, each of whose cases was later seen to fail with its part of the change taken out. `FoundingCopyTest.anErasedTextLeavesIt...`, and `FoundingSweeperTest` on real nodes, which was seen to fail without the sweeper.

**Rerun.** The command of promises-9 (`--seed 9112`) keeps every promise: no node holds any of 67 erased texts. That of promises-10 (`--seed 9184`) still found three texts while a forged post was shown whole. With that mended, at d2ea0727, it keeps every promise: the archive holds none of 5,337.

**Cost.** An operator has 12 hours to look at what was set aside, or to copy it. The hash of every event that has items has changed, and so has the form of evidence. A payload takes about twice the hashing.
A node now writes in `founded/`, and warns if it may not; a file of 32 MB is written again for an erasure in it.
