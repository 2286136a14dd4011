# ledger-10: a recovery that already led went through, though a guardian had replaced the key that voted

Found by a tester, who attacked the fix of ledger-4. Twins: ledger-4.

**How it showed.** A guardian's stolen key and a second guardian voted to hand an account to a thief. The first guardian replaced that key during the delay. Unless somebody voted again, the thief got the account.

**Cause.** A motion takes effect by the clock and by the ward's record alone, so that a client can prove it. Nothing led from a guardian's account to its wards.

**Fix.** A guardian's record lists the wards on which it backs a motion. When one of its keys is lost, each delay that ran only by that key's vote stops. A key counts as lost as soon as a motion to remove it leads: that is always
the work of an action, and waiting for the guardian's own delay would let the thief's, which began earlier, end first. Stopping starts no other motion and drops no vote, so it unlocks nothing and sets off no chain.
Rejected: a recovery that needs an action after its delay, since ACCESS.md promises that it needs none.

Officers' motions do not wait, but the vote of a key that was about to be removed still helped to carry one; now it does not. Operators' approvals end in the action that replaces their key, and a proposal is counted when it is enacted (by reading).

**Test.** `FormerTrusteesTest`: `evenWithoutWithdrawing`, which is the first case, `orWhoseOwnRecoveryHasOnlyBegun` and `anOfficersKeyThatIsAboutToBeRemovedCarriesNothing` failed before. The models of `RandomAccessTest` and `lab/outside` follow
the rule, and the long run of the first checks that it reaches it.

**Cost.** A format: flag 8 and a list in an account's record. A guardian backs motions on at most 32 accounts at once (for each key, since ledger-14); halts are not limited. The list, of up to about 130 bytes, is charged to no budget, since a recovery must work with all memory spent.
A guardian's vote reads those accounts, and so does the loss of a key. An honest guardian who changes keys stops a recovery that needed their vote.
