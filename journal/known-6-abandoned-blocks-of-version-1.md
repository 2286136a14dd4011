# known-6: blocks of an epoch that a rescue under version 1 abandoned still verify

Open. [500](500-an-epoch-is-named-by-the-block-that-began-it.md) left it, and [912](912-old-signatures-on-real-nodes.md) showed it on real nodes.

**How it shows.** A rescue under version 1 gives up the end of an epoch, and some blocks after it. The network later moves to version 2. A member's folder that knew the true lineage asked a faulty node
for position 57, and got a verified receipt of the abandoned payment. An honest node gave the true one. Balances were refused, since the abandoned blocks are old. No other network is affected.

**Cause.** Those certificates are already signed, and name only an epoch's number.

**What could mend it.** Only the chain of hashes from such a block to the move tells the two apart. A node that fills a gap now follows it. A client would have to fetch every header up to the move, or the state
would need a root over them, which nodes that lack old blocks could not compute. By reading, a seat that borrows or imports such a block for its shards also goes by the certificate.

**Test.** `AmbiguousBlocksTest.aBlockAfterAnAbandonedRestartOfVersion1IsNotBelieved`, expected to fail.
