# k-8: A text counted as erased while a seat that might hold it was away

**Found by** reading journal 661. If a supermajority had lacked a post's text for an hour, the ledger erased the post. A seat that came back later with the last copy then deleted it.

**Cause.** That entry chose the hour so that one dead seat could not hold up a seal for ever.

**Fix.** The hour is gone. A seat calls its claim final only if the text's erasure was certified once. Any other text counts as erased only when every seat lacks it. The ledger's rule and the format are the same, so this holds once more than a third of the seats run this release.

**Cost.** While a text is lacking and a seat is away or silent, its period is not sealed, and no later history is released. The operators can remove that seat, or the post can be erased. A liar cannot bring this about, since a post without its text counts as forged.

**Test.** `SealedHistoryTest.aTextThatNoSeatHasCountsAsErasedButNeverWhileASeatIsAway`, seen to fail without the fix. It replaces the test that asserted the erasure after an hour. It was not tried on real processes.
