# clients2-7: A rescue wiped a former member from the mirror

**Found by** a tester of the clients, on real nodes. A member left the co-op, and came back in a block that a rescue gave up. The mirror deleted her account with the lines of her first stay.

**Cause.** A return overwrote the position at which she had left, so the rewind took her for a newcomer.

**Fix.** The column `left_before` keeps it, and the rewind goes back to it.
The test showed a second fault. An account that was opened at the very first position that was given up survived the rewind, and the mirror then failed on every run with "there is no account". An arrival now counts from its own position.

**Test.** `MirrorTest.aRescueThatGivesUpAReturnKeepsTheEarlierStay` fails without the fixes. It follows the tester's case, whose script was not kept.
