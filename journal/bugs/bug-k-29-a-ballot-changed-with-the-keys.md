# k-29: A voter can change a ballot by changing keys

**Found by** reading, in [900](../decisions/900-cheating-at-polls-and-records.md). No fix is possible that keeps a victim's vote. The ballot still counts once, and only until the close.

Take the actions: a key casts a ballot, that key leaves the account, and the new key casts another. If a thief had a copy of the first key, the second ballot is the member's and must count. If the member has changed her mind, it should not. A copy of a key signs the same bytes, so the ledger cannot tell the two apart. That holds for a rotation, a revocation and a recovery, since the member can stage each.

So one of the two must lose. Counting a member's last word is the smaller wrong than counting a thief's.

**Tests.** `MembersVotesTest.aRecoveredAccountReplacesTheThiefsBallot` holds the first history. `aVoterCannotChangeABallotByChangingKeys` is expected to fail.

Version 4 [mends that](../decisions/v4-officers-and-their-voters.md).
