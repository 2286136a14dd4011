# 642: Salts, cards, and the conversion of version 1's state

A proof shows the hash of the neighbouring account. With its key known, a balance could be guessed and confirmed. And a payer could check a payee only by reading all of their record.

## The leaf

| Option | Against it |
|---|---|
| A second table of cards | A second tree, of 640 MB at ten million members |
| A leaf for the card, and one for the rest | Five compressions, where there were three |
| **The card, and the hash of the rest** | Four. It costs 0.2 µs an action |

## The salt

| Option | Against it |
|---|---|
| From a secret in the state | Version 1 showed everything to everybody, so no secret can be made from it |
| Fixed when the account is opened | The steward, and whoever was once a reader, could confirm guesses for ever |
| As the first link of the statement's chain | Version 1's chains begin at zero |
| **Stirred with the id of each line's action** | 16 more bytes change with each payment |

A row stirs in a hash of its batch's id and its position, since colleagues could read a bare id from their own salts. An account that has had no line since the move is hidden only from those who did not copy all accounts under version 1.

## The conversion

A node that missed the move takes version 1's last state by snapshot, perhaps before any block of version 2 exists. So the live store must hold that state anyway, and each record says which version it is of.
The first block then converts through the rules' own `Records`. Kills, replays, snapshots and audits needed nothing new. It takes no position.

Real, with two million members in three spaces each, on four crowded cores, one run each:

| | Converting and hashing |
|---|---|
| In the order of the accounts, in four passes | 26 s, and 34 under a profiler |
| Roles grouped by space, spaces side by side, two passes | 12 s under a profiler, with the same root |

A heap of 3 GB was only just enough, so the service keeps its 4. The move may pause a network for 30 s, and this is now the largest part of that. The whole move has not been timed at that size.
