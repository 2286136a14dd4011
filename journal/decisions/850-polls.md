# Polls, and the election of officers

## The problem

With posts as ballots, a chair erased three and reversed a result of 101 to 99, and a second ballot counted after the close. Only sitting officers could name their successors, a board of nine was refused, and the old board's approved bonus was paid after the handover.

The options below were reasoned, and only the chosen ones built.

## The roll

| Option | For | Against |
|---|---|---|
| The co-op's accounts below a number | Opening is free | A move changes it, and it has treasuries and open invitations |
| A Merkle root, with a path in each ballot | No state | 600 bytes more in each ballot, and nothing publishes the list or proves its size, on which the quorum rests |
| A space's members, with a note at each join or departure while a poll is open | One action opens it | Joins are 8% of the load, and would pay for it. The roll cannot be read once the poll has closed. A moderator expels the other side first |
| **An explicit list, sent in parts of 1,024** | No other rule knows of polls. One roll serves a whole meeting | 293 actions for 300,000 voters |

With an explicit list, enrolments, moves and closures need no rule. The parts are a union of bitmaps, so they may come in any order, or twice.
The ledger looks at each account as it is added. That was first left to clients, but an account that waits for its member can be taken by any steward, even after officers have checked the roll.

A roll was first to be fixed by its first use. Then anybody could have fixed a half-drawn one. Now its last part says so.

## Ballots

- The convener pays for every voter's ballot at the opening, 25 bytes each. If voters paid, a full quota would cost a vote, and clearing would touch 300,000 accounts.
- A ballot falls back on the reserve, and a frozen account may cast one. Otherwise an operator could freeze the other side, or a steward spend the co-op's allowance.
- The first ballot stands, since a lying node could hold an earlier one back and have it replace the later. But a thief may have cast it, so it can be replaced once its key has left.
- A ballot names its roll, which is redundant, so that all three of its touches follow from its bytes. The ration then allows 8,000 a second, and two minutes for 300,000 need 2,500. [852](852-an-assembly-and-a-race.md) measures it.
- A poll lies in a space's tree, which already has the right readers. A co-op's tree is readable by the whole federation. A closed space takes none, since nodes must read what they count.

## Elections

A steward can enrol any number of puppets and wait out any probation. So no rule about an account's age helps, and the roll must be one that a quorum of officers has approved. The price is that officers decide when newcomers get a vote.

| Attack | Rule |
|---|---|
| The caller picks a quorum of one, or one second | The bylaws fix both |
| Every option is one of the caller's slates, or "Yes" and "No" are swapped | One slate, and the ledger's own two options. To choose among candidates, hold a poll with several choices first |
| One vote for, and 99 abstentions | More than half of all ballots |
| One officer cancels the bylaws | They are no mandate, which any officer may cancel |
| The old board keeps second bylaws for its friends | One entry in the treasury's tree |
| It adopts new bylaws during an election, and wins a quicker one | That cannot close while an earlier one can be seated, and seating restores the earlier bylaws |
| It halts the treasury, or fills its memory | Seating ends all votes, and the bylaws have paid for fifteen officers |
| An old victory is seated later | 14 days, and a term that each seating raises |

Forbidding new bylaws during an election was simpler, but one member who always keeps an election open would have frozen the roll for ever.

Monthly payments are held, not ended: one may be the old chair's stipend, and the next the co-op's rent.

## Left

A quorum of the old officers can empty the treasury before it is seated, as it always could. Locking a treasury during an election would let any voter stop the wages. Calling an election takes memory, which a steward can use up, like any other of the co-op's. Ballots are open: the sketch for secret ones lets a returning officer forge the abstainers'.

## Splitting `Operation`

Top-level records would have changed `Operation.Join` in every program. Java inherits member types, so each family now lies in an interface that `Operation` extends, and no caller changed. Error Prone's `NonCanonicalType` objects to exactly that, and is off.
