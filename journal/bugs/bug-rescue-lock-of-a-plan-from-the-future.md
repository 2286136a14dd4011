# A rescue's lock kept erased texts until a fast clock's date

**Found by** a tester who read the fix of [k-58](bug-k-58-a-rescue-can-be-held-up.md), which caused it.

**Cause.** A node removes the lock of a rescue that was given up 12 hours after the plan's date. That date now follows the fastest clock, and the plan holds posts' texts.

**Fix.** A node that serves also removes it 12 hours after it wrote it, or after its own start if its own clock was the fast one. If it serves in the locked epoch, a supermajority has run since the plan, so a slow clock does no harm.

**Test.** `RescuePlansTest.norIfAFastClockHadDatedItsPlan`, on real nodes.
