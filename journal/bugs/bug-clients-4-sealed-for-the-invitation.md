# clients-4: a new member could not read what was paid to her before she joined

**Found by** a tester of the clients, on real nodes. Her statement showed `(sealed)`, and nothing warned either party.

**The cause.** A reference to a waiting account is sealed for the link's key. Accepting the link replaced that key, and handed nothing over.

**The fix,** in both libraries. The link's key may sign only the rotation. So afterwards it opens the references, and the new key signs the share. Accepting the link again repeats that step, which also mends an account that joined earlier, if it still has its link and only that key.

**Tests.** `HandingOverTest.aNewMemberReadsWhatWasSealedForHerInvitation` failed without the fix. The browser's `access.test.ts` has the TypeScript side.

**The cost.** Accepting an invitation reads the account's statement.

**Left.** Like any former key, a used link still opens those references for whoever also gets their envelopes from an operator.
