# k-74, k-75 and k-101: What an old board keeps

**Found by** a tester of elections, in [900](../decisions/900-cheating-at-polls-and-records.md). The tests are in `MembersVotesTest`, and the fixes hold from version 3.

## Mended

**The treasury's own key stayed through an election (k-75).** It could read the books, send invoices, and use the treasury's offices. Seating now replaces all its keys by a point for which no signature holds. That is another point than a lapsed invitation's, so no steward can offer the account. The officers cannot dissolve the board until they have given it a key.

Keeping the key when the slate is the sitting board was rejected: a losing board would appoint the winners just before they are seated. So the cost is one vote after each seating, until which the treasury sends no pay run and its mirror stops.
`theOldBoardsKeyLeavesWithIt` was an expected failure.

**An elected board was charged twice (k-101),** once in the room that the bylaws hold for it. From the first seating on, the bylaws' price now falls and rises with the number of officers. The term tells such bylaws from those that version 2 priced, so no record changed. `seatingTakesNoMoreMemoryThanTheBylawsHold` was an expected failure.

## No fix is possible

**A planted election outlives a handover (k-74).** Take the actions: a board adopts a roll, a voter calls an election, a majority votes for it, the board appoints successors, and the slate is seated. If the roll and the slate are the board's puppets and the successors honest, the seating must fail. If the roll is the members and the successors are the board's friends, it must succeed. The ledger sees only numbers and keys, and both histories have the same. `aLosingBoardCannotEscapeByHandingOverToFriends` holds the second, and `aFormerBoardCannotTakeTheTreasuryBack` is expected to fail.

Refusing a handover while an election is open does not help. The puppets call theirs a moment after it, under the bylaws that were left, and one voter could freeze every board for ever.

**Officers can forestall the members with a clique's roll (k-75).** It is the same pair of histories: a clique's roll looks like a newer one.

**A losing board can spend until the winners are seated (k-75).** Its payment looks like an honest board's wages, and it can make it before anybody calls an election. Anyone can seat the winners in the first block after the close.

## Open

**A call needs its caller's memory (k-75),** 25 bytes for each voter. An account's own share covers a roll of about 450, and beyond that a steward can have used up the co-op's. Room that the bylaws paid for would go to the first caller, for 400 days, and an officer would be that caller. Nothing was built. `aStewardCannotUseUpTheMemoryThatACallNeeds` is expected to fail, with a vote standing in for the steward.

**A moderator can hide an election (k-75),** if the officers have put their bylaws in a space that is joined by invitation. Refusing such bylaws was built, and passed `noElectionIsHeldWhereAModeratorCouldHideIt`. It was withdrawn, since every co-op would have to show its ballots to the whole federation, and `PollCommandsTest` holds a private election. Spaces are open by default. That test is expected to fail.

Version 4 [mends](../decisions/v4-officers-and-their-voters.md) the clique's roll and the hidden election.
