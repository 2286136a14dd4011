# operate-23: a copy of `founded/` that lacked a file made the node exit

Found by a tester. It is a twin of [storage-7](storage-7-a-flipped-bit-in-a-founding-copy.md).

**How it showed.** The node said "does not hold a whole founding state" and exited, where the manual says that it fetches the state. `doctor` passed it.

**The cause.** That one fault was not counted as damage.

**The fix.** It is, if the folder is there: that half is history-7. If it is not, the path may be mistyped, so the node still exits, and `doctor` now fails and says what to do.

**The tests.** `FoundingCopyTest.aCopyThatWasCutShortIsDamaged` and `FoundingTest.theDoctorFailsANodeThatRunsAndIsSilentOrLacksItsFoundingState`.

**The first case again.** On real processes the node set the copy aside, and came back.

**The cost.** None.
