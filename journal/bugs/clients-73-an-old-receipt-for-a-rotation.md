# clients-73: an old receipt passed for a rotation, or a withdrawal, that had been undone

Found by a tester, in the fix of clients-70, on real nodes. Twins: clients-70, clients-3.

**How it showed.** `roster withdraw` lost its answer, and the operator approved again. Once the proposal was carried, the repeat said "done" and exited with 0. And after a rotation whose answer was lost, and a rotation back,
`key rotate` exited with 0 by the old receipt, while the old key went on paying.

**Cause.** Two exceptions to the rule of clients-70: approvals were taken to hold if the signer was an operator, and a rotation was taken to last.

**Fix.** No exceptions. An action that closed before the command began answers it only if nothing can undo it, or a read proves that it holds. The read is enough, so the limit of 30 minutes on it is gone.
A removal from a space also lifts a ban, so its read now covers that (found by reading; `aRemovalThatIsRepeatedSucceedsOnlyWithTheBanLifted` fails without that).

**Test.** `RepeatsTest.norIfAnApprovalThatWasWithdrawnHasBeenGivenAgain` and `aRotationThatIsRepeatedSucceedsOnlyWithTheOldKeyGone`, which are the tester's cases. Both failed before the fix.
The tester's script holds on four real nodes now.

**Cost.** The repeat of an approval or a withdrawal exits with 1 if the proposal has closed, even when the first did what was asked.
