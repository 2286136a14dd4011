# n-45, n-46: a rescue left history on no node

**Found by** the simulator's disasters: [13000378](bug-disasters-1-a-copy-replaced-the-only-history.md) and [77001294](v4-a-rescue-from-a-follower.md).

**How they showed.** In the first, operators copied a current `data/ledger` over the only one that had some old blocks. The answer had been advice, and simulated operators who followed it.
In the second, blocks 253 to 256 were left only as events in a stale node's log, and the node with the current state had skipped them by a snapshot.

**Cause.** The rescue cared only for the newest state. It left the rest to a copy by hand, and to the nodes' catching up, which takes a snapshot and then trims the log.

## A ledger is lent, and never copied over another

If too few have a current state, `lock` asks for `rescue lend`, which copies a ledger into the shared folder. `endorse` works the plan out on a copy of that. `finish` takes the restart into such a copy, and then:

- It takes the place of a ledger that has no block.
- Any other ledger catches up from it as from a peer (`LedgerMerge`). It replays the lender's blocks if they join on and are at most some minutes' work. Otherwise it takes the snapshot, and the skipped blocks, lines and texts that are not released.

| Option | |
|---|---|
| Set the old ledger aside, and use the copy | Nothing is destroyed, but nobody serves what is set aside |
| Always merge | A snapshot leaves released history to the lender. A lender without a seat serves none, so an empty node gains more by taking it all |
| Only endorse on the copy, and let the nodes catch up | If only a node without a seat has the state, no seat has one to give |
| Lend with every plan | 50 GB in a shared folder, which most rescues do not need |

The copies share no file with the ledgers, though links would be quicker: others can write to the folder. A lent ledger that is damaged is passed over, so that it cannot hold up an endorsement.
The simulated operators no longer know who has lost what. The planner lends, and all endorse again.

## Blocks that only a log decides are signed again

Making the blocks was the easy half: their certificates are lost too, and a ledger stores no block without one. We first meant to add them to the plan, as the last blocks are. But a planner that has skipped them has no state to check them on.
It needs none. Their hashes lead to a block that is certified, which proves them. So `offer` lists the headers that the node's log decides, and `plan` and `endorse` add the certificate that follows any which their own ledger has skipped.
`sign` signs all that are so proved, and `finish` takes them in before anything else. They are in files of their own, so plans and locks keep their format.

**Tests.** `ScriptedDisasterTest.blocksThatOnlyAStaleLogDecidesAreMadeAgain` is the case of 77001294, `aLentLedgerTakesNothingFromThoseThatSurvived` that of 13000378, and `norIfItCannotBeReplayed` takes the snapshot.
`RescuePlansTest` lends on real disks. The first fails without the blocks that are made again. No fresh seeds were run.

Its script took three tries. A seat whose ledger is held for 60 rounds turns to a snapshot, and its log then has a gap. And the follower fetches all that is not released, so the log must reach a height at which lines are cut.

**Cost.** `offer` now runs the rounds that the log decides. A merge holds two states in memory.

**What is left.** If a log ends before the next block that anybody has, nothing proves its blocks, and they are not made again. Whoever can hide files in the folder can also hide these.
