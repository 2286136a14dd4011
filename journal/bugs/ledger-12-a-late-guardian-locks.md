# ledger-12: a guardian who voted for a recovery that was over locked the account

Found by a tester, on real nodes. Twins: clients-3.

**How it showed.** A guardian's `access recover` lost its answer, the recovery went through, and the advised repeat locked the account again. A third guardian who confirms late did the same.

**Cause.** Any guardian's vote locks, even one for what is so already.

**Fix.** While there are no votes, a guardian's vote for the account's only key, or for its present board, is an *unfit change*. The models of `RandomAccessTest` and `lab/outside` follow.

**Test.** `AccessTest.aGuardianWhoComesLateLocksNothing`, which failed before. The tester's script now holds.

**Cost.** A rule changed.
