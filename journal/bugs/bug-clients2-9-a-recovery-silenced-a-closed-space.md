# clients2-9 and clients2-10: a member's recovery silenced a closed space

**Found by** a tester of the clients, whose scripts were lost.

**How it showed.** While guardians were recovering one member's account, every post to a small closed space failed with "the space's members or keys keep changing", for the whole delay (clients2-9).
And a recovered member never got some posts (clients2-10). Only that sentence of the report is left. By reading, it is the same cause in a space of over 32 members, where posting goes on.

**The cause.** During a recovery an account keeps none of its keys, so a new key epoch left it out. In a small space an epoch without some member is unsound, and was made anew eight times. And an account that an epoch does not list is never granted its secret.

**The fix,** in both libraries. Such an account is listed with the key of the group's maker, who knows the secret anyway. The member asks for it afterwards, as for any other.
Listing the key that the recovery would give the account to was rejected: two guardians could then read the space at once, though the owner stops them in time.

**Tests.** `ClosedSpacesTest.postsGoOnDuringAMembersRecoveryAndTheMemberGetsThemAfterwards`, on four real nodes, and the last of `web/test/key-log.test.ts`. Both failed without the fix.

**Left.** An epoch that an older client made without the account stays closed to it, unless the space shows its past.
