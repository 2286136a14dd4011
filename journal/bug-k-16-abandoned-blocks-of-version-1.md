# k-16: a liar could show a receipt of an epoch that a rescue under version 1 had abandoned

Found on real nodes, in [912](912-old-signatures-on-real-nodes.md).

**How it showed.** A member who knew the true lineage asked a faulty node for position 57, and got a verified receipt of the abandoned payment.

**Cause.** Version 1's certificates name only an epoch's number, and a rescue could begin that epoch a second time.

**Fix.** We had thought that only the chain of hashes up to the move tells the two apart. One link of it is enough. The true epoch's first block names the restart's hash, and was made after the rescue, so every
abandoned block is older. Before either library believes a block of such an epoch, it has the same node show that first block (request 24), and refuses what is older. A later epoch of version 1 has no block that is
older than its own beginning, which the lineage shows by itself.

Older nodes do not know the question, so clients ask it only once the network is in version 3. If a vote has let the first block go, the node proves that, and the client goes by the certificate: the true receipts
must not be lost. [known-6](known-6-abandoned-blocks-of-version-1.md) has what is left.

**Tests.** `AbandonedEpochTest`, `web/test/abandoned-epoch.test.ts`, and `Version1NetworksTest.aNodeShowsAnyoneTheFirstBlockAfterARescueUnderVersion1`. The first replaces an expected failure in `AmbiguousBlocksTest`,
which asked of the lineage alone what it cannot know. The case of the vote has no test.

**Cost.** Two more round trips, once for each client that looks into such an epoch.
