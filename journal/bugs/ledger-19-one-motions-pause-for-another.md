# ledger-19: the pause of one motion shortened another's delay, so an account could be taken almost at once

Found by a tester, in the fix of ledger-15, on real nodes. Twins: ledger-15, and ledger-20, which this fix leaves.

**How it showed.** Three guardians backed a recovery for most of its delay, and changed keys. Two others backed a thief's key, and one of them put their own key in doubt and back. That motion, which had never led, was due in what was left of the first.

**Cause.** I had reasoned that no other motion can lead during a pause. It can, once keys have left without a count.

**Fix.** A pause counts only for its own motion, and only while every key that backs it is held (`AccessRules.pauseOf`).

**Test.** `FormerTrusteesTest.oneMotionsPauseDoesNotShortenAnothersDelay` and `norDoesTimeThatRestedOnAKeyWhichLeavesDuringThePause`. Both models follow the rule.
Seen to fail before the fix. The tester's script holds on four real nodes now.

**Cost.** ledger-20.
