# ledger-18: the repeat of `access guardians` opened a vote, which blocked new devices and a recovery

Found by a tester, on real nodes. Twins: ledger-12.

**How it showed.** The first command took effect at once, and lost its answer. The advised repeat voted for the same board, for three days. Meanwhile no key could be added, and two of three guardians could not recover the account.

**Cause.** Only a guardian's vote for what is so already was refused.

**Fix.** The owner's is too, wherever it would have to wait. The command then succeeds by the earlier action.

**Test.** `AccessTest.anOwnerWhoAsksAgainForWhatIsSoOpensNoVote` and `RepeatsTest.aVoteThatIsRepeatedSucceedsIfTheFirstDid`. Both models follow the rule.
Seen to fail before the fix. The tester's script holds on four real nodes now.

**Cost.** A rule changes.
