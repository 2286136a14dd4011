# Officers cannot choose their own voters

## The problem

Until version 4 a quorum of officers could replace the roll that elects them, at once. The ledger cannot tell a roll with newcomers from one of puppets, so each defence
hurt an honest case, and three bugs were called impossible to mend:

| Bug | What happened |
|---|---|
| [core3-2](../bugs/bug-core3-2-a-board-voided-an-election.md) | Seating restored the old bylaws. So a board that kept a victory unseated could void the members' election under a newer roll |
| [k-75](../bugs/bug-k-74-what-an-old-board-keeps.md) | Officers forestalled the members with a clique's roll, or abolished the bylaws. A moderator hid an election by expelling its voters |
| [k-29](../bugs/bug-k-29-a-ballot-changed-with-the-keys.md) | A ballot was final unless its key left, so whoever changed devices could vote anew. On the page, which said "You cannot take it back", a lead of 3 to 1 became a tie |

The voters can tell the two rolls apart. So they are asked.

## Amendments

A quorum of officers opens a poll of the present roll. It passes unless more vote against than for. With a quorum for it, a roll whose voters have gone could never be replaced;
with a quorum against it, a clique would win by the members' absence. The cost is that silence is consent.

| When it takes effect | |
|---|---|
| By itself, at the close | Every reader of bylaws would need the poll too, and a new space would have no entry until somebody acted |
| By a new operation, like a seating | One more operation in each library |
| **When an officer repeats the approval** | The bylaws in force are always the stored ones, and a board that has been voted out cannot do it |

Until then the verdict is *approved*, with the poll's number. No program is told *done* for bylaws that are not in force.

**"In the order of their calls" was not enough.** The first design let an amendment wait only for earlier elections. Members who answer it by calling an election, and win, would then be
overtaken: the board adopts the clique's roll at the close, and the clique's later election stands. So it waits for each election that is called before its poll closes, and a seating drops it.
A voter who keeps calling can put it off by one election and 14 days, and no longer. Knowing which elections are *winning* would avoid that wait, but each ballot would have to touch the constitution.

Each election has a turn, and closes no earlier than the one before. Seating one voids those with lower turns, and nothing else. That replaces the comparison of bylaws and their restoring.

Officers could also be rid of elections by making the treasury a plain account. That is now refused while it has bylaws.

**Elections that are open at the upgrade** may have a clique's bylaws behind them that nobody was asked about. By turns alone the clique would win. Converting them means finding them, in spaces that no record
names any more. So they keep version 3's rule, in `InheritedElections`, which can go once no network is within 104 days of that upgrade.

## Replacing a ballot

Any voter may, until the close, so changing keys gains nothing. The last ballot in the order must not simply win: a node could hold an earlier one back. Nor the highest action number, which a thief
would pick. A ballot names the one that it replaces, by the eight bytes that used to mark its key. An old ballot's mark serves as well, so none is converted.

## Reading as a voter

A proof shows whole pages of a space's tree, and a small space has one page. A right to read polls would have shown the members and the records, for good, to anybody who was once on a roll.

| Option | |
|---|---|
| Bylaws only in open spaces | Built for version 3, and withdrawn: all ballots become public |
| A second tree for each space's polls | Clean, but snapshots, rescues and both libraries know one tree for each owner, and old libraries would get a proof that there is no such poll |
| **Two entries that each fill a page, before and after the polls** | No tree's rule changes. It takes 2 KB in a private space that has rolls, whose own price is 4 KB |

Whoever is on a roll that elects officers can read all polls of that space. Any other voter could at first read their own poll and ballot, but that proof [showed other polls](v4-first-check-of-the-promises.md#the-second-reading).
The pages above the leaves still show a key for each page below. A private space gets its fences with its next roll, poll or change of bylaws after the upgrade.

## Left

- Whoever draws the first roll can fill it with puppets, and a planted election still outlives a handover (k-74).
- A losing board can spend until it is replaced.
- Members who let an amendment pass, and call an election only after its close, can be overtaken under the new roll.
- A forecast reads no bylaws, so it does not foresee *bylaws stand*.
- A call, and now an amendment's poll, needs memory that a steward can have used up.

## Tests

Of the three expected failures, `aVoterCannotChangeABallotByChangingKeys` passes as it was. `anEarlierVictoryVoidsNoElectionUnderANewerRoll` now has to wait for its amendment.
`noElectionIsHeldWhereAModeratorCouldHideIt` asked for the refusal that was withdrawn, and is now `PrivateDoorTest.noModeratorCanHideAnElection…`, which also looks for a record and the salt in each proof.
`MembersVotesTest` has the attacks above, and elections that cross the upgrade. The mutants `an-overtaken-election`, `an-amendment-that-was-voted-down` and `polls-share-a-page` each fail one of them.

`lab/outside` models amendments and replaced ballots, and its meetings race both. On four real nodes through six faults, with 12,343 actions, all 25 checks held.

## The page

A form for a poll that was sent again opened a second poll: it draws another roll and counts its closing time from now, so the outbox saw another action. Like the command, the page now looks for the same
question among the member's open polls and waiting actions, at the review and again before it signs. Two devices that confirm in the same second can still open two.

"An election has been called" stayed for as long as any could have been seated, since the constitution knew only that time. Its turns now say when the last one is seated. For one that is lost, the page
counts the space's elections against those turns, and keeps the notice if any is missing, as a planted one in another space would be. `polls.test.ts` has each case.
