# A node whose ledger lagged found honest creators costly, and held up the rounds

**How it showed.** In `crashes.json` on [300 real nodes](../decisions/v4-where-the-time-goes.md), rounds took 270 to 310 ms while 60 nodes were paused or slowed, though 20 seats were spare.
Restarted nodes on idle hosts found 3 to 6 creators costly in each second, and stepped 50 to 115 ms after their sources had come, as a mean. In the simulator every third round took 530 ms, between rounds of 235.

**The cause.** A creator is wasteful if its repeated items exceed what is usual by half of those that took positions. A node that replays blocks is not told which event an action came from, so for it none
took a position. Some fifty retries beyond the usual then made a creator wasteful. Such a node checks no signatures either, so the creator was costly at once, and the node waited 400 ms before it built on any event that followed it.
With a few dozen such nodes among those that a round needed, everybody waited.

**The fix.** Repeated items are held against the creator's fresh ones, which every node counts as it admits them. Items that the ledger refuses are held against those that it places, as before.
So junk is found as soon as before by any node that applies it, and a flood of copies by every node.

**Tests.** `WastedItemsTest.evenIfThisLedgerOnlyReplaysBlocks` fails with the mutant `busy-creators-wasteful-to-a-laggard`, which is the old rule.

**Rerun.** Simulated, in [the run that showed it](../decisions/v4-what-a-round-waits-for.md): creators were found costly 39 times for 1,791, and the slow third round was gone. No real nodes ran with it before this was written.

**Elsewhere.** `UncheckedItems` has a floor of 4,096 items, which no honest creator among 300 reaches while its events wait for their round.
