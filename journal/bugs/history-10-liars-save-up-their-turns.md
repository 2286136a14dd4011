# history-10: liars that began late could keep a returning node from its chains

Found by a tester, in the fix of history-1.

**How it showed.** After a minute of answers to an honest peer, ten liars kept it waiting 600 s for the next. It was seen in a unit test only.

**Cause.** The peer that had cost least was answered first, and what each had cost only grew. So one that had not asked had saved up.

**Fix.** A peer's count goes on from the level of those already served.

**Test.** `SyncServerTest.norOneThatHasAlreadyHadManyAnswers`, which the tester saw fail before.

**Cost.** None.
