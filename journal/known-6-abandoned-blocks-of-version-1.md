# known-6: some blocks that a rescue under version 1 abandoned still verify

It is what [k-16](bug-k-16-abandoned-blocks-of-version-1.md) has left. A faulty node can give a verified receipt of a payment that such a rescue gave up, together with the end of an epoch, in these cases:

| Case | Why it stays |
|---|---|
| Blocks of that period were lost before the seats could seal it | Only the chain of hashes to the epoch's end tells a true block from an abandoned one. With a link gone, either may be the true one, and all that anybody still holds is the same. To refuse both would lose true receipts |
| The client has not seen version 3, or checks a file offline | All that it has seen, it would also see in a network that had gone on in the abandoned epoch, or whose nodes cannot answer |

By reading, a seat that imports such a block from an archive for its shards goes by the certificate. The seal is wrong only if a supermajority reads the same abandoned blocks.

**Test.** `AbandonedEpochTest.butNoAbandonedOneIsThen`, expected to fail.
