# ledger-13: a delay that was stopped did not start again when the key was kept after all

Found by a tester, in the fix of ledger-10, on real nodes. Twins: ledger-14, and ledger-15, which is what is left of it.

**How it showed.** Two guardians voted to recover an account. A thief with another key of one of them moved to revoke the named key, and withdrew at once. The delay stopped for good, though both votes stood.

**Cause.** Losing a key stopped delays, and nothing started them.

**Fix.** When a key is kept again, each motion that leads by its vote starts a whole delay (`AccessRules.recountWards`). That gives a thief nothing, since the key could vote again to the same effect.
A ward may lose keys by that, so the delays that rested on those stop too. A stop starts nothing, so there is no longer chain.

**Test.** `FormerTrusteesTest.aDelayStartsAgainWhenItsKeyIsKeptAfterAll` and `aRecoveryThatStartsAgainStopsWhatTheLostKeyHasVotedForMeanwhile` failed before. The models of `RandomAccessTest` and `lab/outside` follow the rule,
and the long run of the first checks that it reaches it.
The tester's script holds on four real nodes now.

**Cost.** A rule changes. Such a vote reads the guardian's wards, and the wards of those whose delays start: by arithmetic some 64,000 accounts at the very worst, for somebody who has set up that many. That was not measured, and was [ledger-17](ledger-17-votes-that-count-many-wards.md).
