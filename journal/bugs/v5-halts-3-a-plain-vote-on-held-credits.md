# halts-3: A plain vote on held credits was done, and paid nothing

**Found by** a model that looked for actions that halt the network, by reading.

**How it showed.** The officer who completed the quorum for a release signed operation 31 with motion 14, in place of operation 108. The receipt said *done*, the others'
votes were gone, and the 40 credits were still held.

**Cause.** The constructor of `Operation.Vote` lists the motions that another action carries out, and the list lacked the newest.

**Fix.** Those motions now share the type `Motion.CarriedOut`, and `AccessRules.vote` refuses that type as *unfit change*, under the mend `PLAIN_VOTE_ON_HELD_CREDITS`.
Refusing it in the constructor would have made stored blocks unreadable, so that list stays as it is.

**Test.** `MendsTest.aPlainVoteOnHeldCreditsIsRefusedAndUsesUpNoApproval`.
