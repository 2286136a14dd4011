# k-16: a liar could show a receipt of an epoch that a rescue under version 1 had abandoned

Found on real nodes, in [912](../decisions/912-old-signatures-on-real-nodes.md).

**How it showed.** A member who knew the true lineage asked a faulty node for position 57, and got a verified receipt of the abandoned payment.

**Cause.** Version 1's certificates name only an epoch's number, and a rescue could begin that epoch a second time.

**The first fix** had the node show the first block after the restart, and refused what was older. It failed if two rescues began at one block, if the abandoned clocks ran ahead, or after any vote to release history.

**Fix.** We had thought that the state would need a new root over version 1's true blocks. It has one already: the seats seal all history in periods of at most 1,024 blocks, and a period's headers are a section of their own.
Before either library believes a block that lies between such a rescue and the move, it has the same node prove that section from the state (request 24), and looks for the header in it. No rule of the ledger and no stored form has changed.

A client remembers only which headers are true. A liar who sends part of a section, or its shards in another order, can therefore make no true block look false. Older nodes do not know the question, so clients ask it only once the network is in version 3.
[known-6](known-6-abandoned-blocks-of-version-1.md) has what is left.

**Tests.** `AbandonedEpochTest`, `web/test/abandoned-epoch.test.ts`, and on real nodes `Version1NetworksTest.aNodeShowsAnyoneTheSealedHeadersAfterARescueUnderVersion1`. `norIsOneThatFollowedTheSameRestart` was expected to fail until then.

**Cost,** only in a network that had such a rescue. A client fetches about 200 kB for each period that it looks into. The answer shows anybody the sizes of that period's blocks and bundles of posts, and which posts are erased.
