# What the simulator found

The replica had no tests of its own when the simulator first ran it. Seeds are those of the commit before each fix, since
the draws have changed since. The guess was that safety bugs would come first. None did; all were about progress.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| 6 of the first 1,500 seeds (48, 261, ...) | a node followed blocks for ever and held no events | a sync skipped any peer whose tips were all below the floor, and a node that has caught up by blocks has only such tips | 3c93b10: go by its height too |
| seed 3271, 1 of the next 3,500 | a node fell 400 blocks behind on a healthy link | syncs that timed out were asked again, and each answer held the whole gap: 5 million duplicates to 0.8 million admissions | never repeat an open sync |
| `everyNodeLosesPowerAgainAndAgain` | with 3.9 s between losses of power, the graph gained two rounds in 14 s | the first nodes to resume finished round H + 1 among themselves, which restarted the others' 2 s wait for a standstill | that round is no sign of life |

The first two were in the paper's gossip, which has since been removed, so they have no tests.

**One failure was the checker's.** Seed 4951 had an action both receipted and later refused for a used number. Its ledger
took a checkpoint at every block, and receipts are kept for 256 checkpoints, after which "already used" is the right
answer. The seeds and cadences stayed. The check now knows the window, and also demands that the number really is used.

**Making rare paths run.** With the standard rules a coin is almost never needed and no event goes stale, so seeds draw
depths from 2 and coin periods from 3, and 4 in 10 of the small ones allow only 1 to 3 other parents.
