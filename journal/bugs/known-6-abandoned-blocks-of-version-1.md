# known-6: some blocks that a rescue under version 1 abandoned still verified

It is what [k-16](bug-k-16-abandoned-blocks-of-version-1.md) had left. A second reader of that fix found that it believed a block which the first fix had refused.

**How it showed.** If a period could not be sealed, or a vote had let it go, a faulty node could give a verified receipt of a payment that such a rescue gave up.

**Cause.** Clients then went by the certificate, so as not to lose true receipts. We had taken "not sealed" to mean that a link of the chain was gone. One late import is enough for it.

**Fix.** That exception is deleted from both libraries. Without a seal the node gives the headers that follow the block, and the client follows their hashes to a sealed header or to the epoch's known end.
So true blocks also no longer wait for their seal. To refuse all that is not sealed would have been shorter, but an archive that a vote had left as the only holder could then have proved nothing.

**Tests.** `AbandonedEpochTest.butNoAbandonedOneIsThen`, which was expected to fail until then, `norWithFollowersThatAreMadeUp`, and `web/test/abandoned-epoch.test.ts`.

| What stays | Why |
|---|---|
| A true block is refused if later ones were lost before a seal or the epoch's end, or if those are more than 256 answers away. `aTrueOneIsRefusedToo…` holds that | With a link gone, all that anybody holds would be the same if that block were the abandoned one. A saved receipt still verifies offline |
| A client that has not seen version 3, or checks a file offline, believes an abandoned block | All that it has seen, it would also see in a network that had gone on in the abandoned epoch, or whose nodes cannot answer |

By reading, a seat that imports such a block from an archive for its shards goes by the certificate. The seal is wrong only if a supermajority reads the same abandoned blocks.
