# clients-89: through a node that lagged, the repeat of `mandate monthly` granted a paid month again

Found by a tester, in the fix of clients-79, on real nodes. Twins: clients-50, clients-76.

**How it showed.** A grant lost its answer, and was collected and ended. The repeat checked the month on a node that had seen none of that, signed again, and the rent was collected twice.

**Cause.** The command learnt of the earlier grant only after its check, and went on.

**Fix.** If an earlier equal grant was done after the position of that check, the command signs nothing. It succeeds if that mandate stands.

**Test.** `RepeatsTest.norByARepeatThatFirstAsksANodeWhichLags`.
Seen to fail before the fix.

**Cost.** An officer's repeat that finishes a vote which has no quorum yet says so, and exits with 1. A command with no earlier action in its folder still checks by one read, which may be up to 30 s old: that is clients-96.
