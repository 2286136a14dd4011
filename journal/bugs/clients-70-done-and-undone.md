# clients-70: a repeat said "done" of what had been undone since

Found by a tester, by reading. Twins: clients-3.

**How it showed.** `space join` lost its answer, and the member was banned. The repeat was refused by the rules, and exited with 0.

**Cause.** If the rules refused a repeat, any recent success of the earlier action counted.

**Fix.** It counts only if a read shows that it still holds (`PresentState`).

**Test.** `RepeatsTest.butNotIfWhatItDidHasBeenUndone`, which is the first case. It failed before the fix.

**Cost.** One more read for such a repeat.
