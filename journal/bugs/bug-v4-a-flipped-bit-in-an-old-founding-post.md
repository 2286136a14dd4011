# A flipped bit in an old founding post cost a running node its ledger

**Found by** overwriting four bytes of the oldest posts' file in a founding state, for one of four real nodes.

**How it showed.** The node started and joined. Three seconds later the background check came upon the wrong checksum, and the node set its
ledger aside and fetched all from its peers. That is right for one node. But founders may all have the same copy, and would then all give up
their ledgers while the network runs, with blocks in them.

**Cause.** Old posts are hashed [in the background](../decisions/v4-a-quick-start.md), so nothing read their files before the start. The test had only
posts that were wrong under sound checksums, and those are fetched again without a halt.

**Fix.** The posts' files are read for their checksums, on all cores, before they are taken in. The price is one read of them at a first start.
At the 1.2 GB a second that this disk gave, that is a minute for 50 GB of posts (calculated), so such a start will miss its aim of a minute.

**Test.** `FoundingCopyTest.aCopyWithAFlippedBitInAnOldPostIsNotTakenIn`, seen to fail.
