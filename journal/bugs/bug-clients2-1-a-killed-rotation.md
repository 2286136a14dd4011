# clients2-1: a killed `key rotate` could not be finished

**Found by** a tester of the clients, whose script was lost.

**How it showed.** The command was killed after its action was ordered. Its repeat failed, and the folder never learnt that the new key speaks for the account.

**The cause.** The repeat looked for the rotation in the account's record, which a private node no longer shows to the old key.

**The fix.** It looks at the account's card, which anybody may read, and does not try the hand-over again. It then fetches the receipt with the new key. If that is on another device, it only says that the key was replaced.

**The test** is `HandingOverTest.aRotationWhoseCommandWasKilledIsFinishedByItsRepeat`. It leaves the folder as a kill would, and kills no process.
At first it passed without the fix: it used account 0, which is also the account that a key without one reads as. With another account it failed.
