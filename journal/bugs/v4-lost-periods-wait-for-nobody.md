# Periods that were lost for good kept a restorable one waiting

[A trial on real nodes](../decisions/v4-trying-backups-of-shards.md) left a period unreadable though three of four backups were restored. Its guess at the cause was right, and was half of it.

## Two causes

`LostPeriodsTest` runs real ledgers and reconcilers in simulated time, at four seats. Five of its first eight cases failed.

1. **The ledger chose what the seats worked on, and cannot know what is hopeless.** It kept at most eight editions of doubted periods open, each for an hour. With 700 lost periods the open ones were 466 to 473, and period 0 waited.
   Which eight win is chance, so the cases with 40 lost periods passed at first. One of them now loses period 0 last.
2. **One silent seat kept all of a seat's 256 tasks at hopeless periods.** A task ended only once every seat had answered. So an older period that could simply be repaired was not begun in two minutes, and others were not even doubted.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Close an edition once all seats say that they lack it, as the trial proposed | One silent seat prevents that. With a smaller quorum the places still go round all lost periods, so the wait grows with their number, and each round writes blocks |
| Open one only when over a third of the seats say that they could code it | Liars and one honest seat with an archive hold a place for its hour. And a seat must still find out what to try |
| Likewise, by a supermajority | It gives up periods that a third can code and the others could then fetch |
| **No places in the ledger: each doubted period has an open edition, and each seat chooses** | Built. No format or message changes |

## What was built

- An edition opens in the block that makes its period doubted, and is left out of `Sealing.open`. It is listed only for the ledger to erase texts that all seats have lost. It is renewed every hour, and never backs off.
- `DoubtedTurns` has a queue for each reason for hope: eight places for periods of which the seat has a backup, one place for each other seat's claims, and eight for all the rest. At most eight tries run at once.
  The seat whose backup comes last can code the period, and its claim draws in those that gave up long ago. A liar wastes its own place.
- A period that is new to a queue gets one try. After that they go round, 15 s each. So a seat's traffic does not grow with their number, but for that one try. Its memory is two bits for each period and queue.
- A doubted period is put off after six failures even if a seat is silent, and periods with a backup are looked at first.

Before the vote for version 4, the frozen rules still have their eight places.

## On real nodes

Four processes with `history = 0 MB`, under a steady payer, one run each on four cores that other runs shared. Each seat was backed up at another time, with an erasure after each. Then each ledger was replaced, all shards
were wiped, which lost over 50 periods, and all backups but seat 1's were restored. We read 32 posts of period 0 from each node, and compared them with those written.

| | Posts that the four nodes gave | Sealed anew |
|---|---|---|
| Before | 22, 0, 32 and 8 after 124 s | No |
| The first version | 32 each after 19 s | After 22 s |
| Now | 32 each after 28 s | After 24 s |

## What went wrong on the way

- The first version took 104 s to call its nodes ready after the wipe, where the old code took 37. Reading found two reasons. Each period that came back cleared the mark of all lost ones, which was rare before. And a turn
  restarted a period's count of failures. Now the doubted keep their marks, and one try that all seats answer sets one. `aSeatThatHasGivenThemUp…` fails without those changes. The nodes were then ready after 50 s.
  The machine's load differed between these runs, so they do not show whether 13 s are really lost.
- That test first found no lost period at all, and we hunted a bug that was not there: `DirectSeats` does not tell a missing head from a silent seat, as the real `Gatherer` does.
- The liar's case first demanded that every period be doubted. The newest five had rightly come back from the ledgers' whole copies.

## What stays

- Nobody can tell a backup that suffices from one that does not without asking. So a seat tries each period of which it has another edition once, and many of those come before the last.
- A seat sees new claims as it surveys its folders, 256 periods a second. With a year of history that takes up to half an hour, however many are lost.
- Imports that no archive has still hold the eight places of other imports for an hour. Those no longer hold up a doubted period.
