# clients-65: a vote whose answer was lost twice said "NOT done", though the first was done

Found by a tester, by reading. Twins: clients-3.

**How it showed.** `mandate monthly` lost its answer, and so did its repeat. The third exited with 1, because "the account has a mandate of that name already".

**Cause.** Each repeat removed the earlier action before its own had an answer, so only the refused second one was remembered.

**Fix.** The earlier actions stay until the new one's fate is proved, and all are looked at.

**Test.** `RepeatsTest.andThoughTheAnswerToTheRepeatWasLostToo`, which is the first case. It failed before the fix.

**Cost.** None.
