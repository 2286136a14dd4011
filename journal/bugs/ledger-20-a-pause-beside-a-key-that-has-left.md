# ledger-20: a recovery could still be put off while the vote of a key that had left backed it

Found while mending ledger-19. Twins: ledger-15, ledger-19.

**How it showed.** A recovery had a vote to spare, and that guardian changed keys. A thief with another key of a second guardian could then start the delay anew again and again, as in ledger-15. No credits moved.

**Cause.** The record did not say whether that key left before the stop, which is harmless, or after it, when the time served may have rested on it. So the pause was forgotten in both cases.

**Fix.** A stop drops the motion's votes whose keys have left, as any count would, but only if the motion would lead without them were no key in doubt. Then the delay would have run on but for the doubt, so the pause gives no time that the motion
would not have had anyway. The vote of the key in doubt stays, so the account stays locked. A key that leaves during a pause still voids it, but only once, since the next stop drops its vote.

Rejected: keeping in the pause how many votes stood. It changes a format, and a key that is added again could stand in for one that leaves.

**Test.** `FormerTrusteesTest.aRecoveryIsNotPutOffForEverThoughASpareBackerHasChangedKeys`, which was an expected failure, and the next, which failed too. `aVoteThatWasNotSpareStillVoidsThePause` and those of ledger-19 hold that no delay is cut short. Both models follow the rule.
In 16,000 random stories of guardians who doubt, lose and regain keys, with 2,482 such drops, no stop unlocked the account and no recovery had less than its delay. That search is not among the tests.

**Cost.** A rule of the ledger has changed, within version 1, so an earlier build's blocks may not be made again. A guardian who adds such a key again must vote again.
