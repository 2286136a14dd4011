# k-29: A voter can change a ballot by changing keys

**Found by** reading, in [900](900-cheating-at-polls-and-records.md). Open. The ballot still counts once.

A ballot can be replaced once its key has left, because a thief may have cast it. Allowing that only after a recovery would not help, since any voter can stage one. Forbidding it would let every thief's ballot stand.

**Test.** `MembersVotesTest.aVoterCannotChangeABallotByChangingKeys` is expected to fail.
