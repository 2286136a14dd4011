# Polls and delays end by running time

## The problem

A deadline was a block time, and block time leaps over an outage. Three bugs came of that, and each got a rule of its own:

| Bug | Version 3's rule | What was left |
|---|---|---|
| [core4-1](../bugs/bug-core4-1-late-ballots-in-slow-rounds.md), [core2-1](../bugs/bug-core2-1-late-ballots-after-an-outage.md): a block whose time lags counts a ballot that was signed after the close | `LateBallots` held a ballot back by its carrier's clock, and by the judge's, which ten files passed along | A lying carrier, in an outage that began in the last 20 s. Honest voters lost the whole outage in any case |
| [k-76](../bugs/bug-k-76-a-delay-ran-on-in-a-stall.md): a thief's delay ran out while nobody could object | `Stall` passed over all accounts after a gap of ten minutes, and took a position by a ruling | Shorter outages. The pass was never timed at ten million |
| `commons up --days-ahead` makes the same blocks as a stall | The name `Demo` switched `Stall` off | Nearly all of the ledger's tests ran under that name. A network could be founded with it in version 2, and upgraded |

No rule can enforce an instant of the wall clock: a backdated ballot and a timely one are the same events. What can be had is fairness: while
anybody's ballot counts, everybody's does.

## What a gap adds

| Option | |
|---|---|
| Close at a round | The rate of rounds varies fiftyfold |
| The gap, but at most 20 s | The first design. An outage that begins in the last 20 s still ends the poll with its first block, and only the liar's backdated ballot is in the block before. That is the very case that was open |
| **The gap, or nothing if it is over 20 s** | Voters get back exactly the time that they had left |

Its price: a network whose every block takes over 20 s ends no poll and no delay. Its nodes say `stalled` after 30 s, so that is fitting.
An outage of under 20 s still counts. Rounds take a second in an idle network, and the p99 with a third of 300 nodes killed was 7.3 s.
Block 1 counts no stall, since nothing runs before it, and most networks start long after their founding.

## Where it lives

Headers and an account's read keep their formats. Yet every reader of an account must know whether its delay has ended, at the block of that read.

| Option | |
|---|---|
| In the header | Every old program would stop |
| Rewrite each running deadline after a stall, with an index of them | No reader would change. But a million delays, or a hundred thousand polls on disk, take so long that one stall brings about the next |
| In the governance record | A second read for each account, of another block. Old libraries decode that record strictly |
| A new table, whose one record is its own root | Begun, and dropped: a table adds a list to the snapshot's manifest, which version 3's peers must read, and a column family to the store |
| **A field of the state's summary** | Each proof has it. It is encoded as one more extent, which old libraries hash without knowing it. The checkpoint saves it, as it does the count of posts |

It costs 36 bytes in each read after the first stall, and nothing in a receipt.

## Who converts

About seventy places in Java, and more in TypeScript, compare a due time with a block's time. Both are a `long`, so one that was missed would compile and be wrong,
and so would every program that follows the manual. So none was changed. Deadlines are stored in running time, and converted where a record is read or
written: `ProofReader`, the TypeScript `Leaves`, `State` and `Trees`. In memory each is a block time.

Until the first stall the two times are equal. So version 3's open polls and pending delays need no conversion.

What that leaves:

- A deadline that has passed still moves with later stalls, though it stays past. A poll therefore also keeps the time that was announced, and a closed one is said to have closed
  "no earlier than" that. A motion that has come due, and is not yet written down, can seem to have ended a rent later than it did.
- A program on version 3's libraries takes a delay for ended too early, by the sum of the stalls. It cannot decode a poll that was opened after a stall.
- The block after a stall still takes a position. The first version dropped that ruling, since no record changes. But one position then had two state roots, and two due times for
  its readers, which `MembershipTest` caught.

## The genesis

The longest gap is a field. It is left out where it has the value that old networks had by their name, so no genesis hash changes, and old libraries
read a new network too, from `commons up` or `coop found`. A network of version 4 may be named `Demo`, and then spells its 20 s out.

## Tests

`RunningTimeTest` has the rule at its real 20 s. The mutant `a-stall-counts` switches it off, and fails it. The expected failure `norIfItsCarrierLies…` asked for the
impossible, that a backdated ballot be refused. It is now `ifALiarsBallotCounts…ThenSoDoesEverybodys`. The other tests of late ballots run against version 3's frozen rules.

The ledger's tests now found real networks, in which time that passes without blocks is a stall. An empty block takes 0.4 ms there, so three days take 5 s. Classes that wait out delays
therefore found with a longer gap, and make blocks through their waits. To find those that would still pass, but no longer end any delay, each stall that met a running delay was logged once.

`InvitationsTest` then seemed to show a lapsed invitation accepted after a stall. The action had taken no position, and the tests' `Town` took the stall's ruling for its outcome. The same slip could pass a test that expects
*done*, so `Town` now finds an outcome by its action's id.

`lab/outside` had no rule for stalls, which very likely is why it once reported promise 21 as broken. That record was not at hand. It now keeps its deadlines in block time and puts each off, which is not how the ledger does it, and it
checks the sum in every read. `--trial long-stall` pauses four real nodes past the end of a poll and two recoveries. With 45 s, 5,376 actions and 3,180 reads, all 25 checks held, and each planted breach was caught.
They held with 610 s too, the length that used to show the fault: 4,339 actions and 3,024 reads.

The Java and TypeScript libraries of 876a4b42 were given an answer from after a stall. Both verified it and read the balance.
