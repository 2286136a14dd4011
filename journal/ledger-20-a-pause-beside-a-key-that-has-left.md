# ledger-20: a recovery can still be put off while the vote of a key that has left backs it

Found while mending ledger-19. **Open.** Twins: ledger-15, ledger-19.

**How it shows.** A recovery has a vote to spare, and that guardian changes keys. A thief with another key of a second guardian can then start the delay anew again and again, as in ledger-15. No credits move. Any vote on the ward ends it, since a count drops the old vote.

**Cause.** The record does not say whether that key left before the stop, which is harmless, or after it, when the time served may have rested on it. So the pause is forgotten in both cases.

**Left to try.** Drop such votes at a stop, or keep in the pause how many votes stood.

**Test.** `FormerTrusteesTest.aRecoveryIsNotPutOffForEverThoughASpareBackerHasChangedKeys` is expected to fail.
