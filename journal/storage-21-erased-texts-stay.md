# storage-21: an erased text stayed in evidence, in the founding state, and in folders that were set aside. Partly open

Found by a review, and as promises-9 and promises-10 by the check from outside.

**How it showed.** A day after 53 erasures, 49 of the texts were in one node's `ledger-damaged`, and 52 in another's `events-damaged-TIME` (promises-9). After a forger's conviction, the posts that its event carried were in a block for good (promises-10).

**Cause.** Nothing removed what a node set aside. An event's payload has one flat hash, so the evidence against a forger must hold all of it.

**Fix.** `SetAsideSweeper` empties those folders after 12 hours of block time, and only while the node waits for nothing, since they may hold a last copy.

**The evidence is open, and no fix was tried.** It needs the payload's hash to be a root over its items, which changes every event. Even then a liar could copy a text into the forged item itself, so the block would have to hold the conviction without its proof. **The founding state's folder is open too.** It is the operator's, and a node that joins takes its posts from there.

**Test.** `SetAsideSweeperTest`. `ArchiveFaultsTest.noBlockHoldsATextOnceItIsErased` is expected to fail, and shows the evidence.

**Rerun.** The command of promises-9 (`--seed 9112`) keeps every promise: no node holds any of 67 erased texts. That of promises-10 was not run again.

**Cost.** An operator has 12 hours to look at what was set aside, or to copy it.
