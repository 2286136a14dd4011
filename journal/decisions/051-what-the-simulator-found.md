# What the simulator found

The replica had no tests of its own when the simulator first ran it. Seeds are those of the commit before each fix, since
the draws have changed since. The guess was that safety bugs would come first. None did; all were about progress.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| 6 of the first 1,500 seeds (48, 261, ...) | a node followed blocks for ever and held no events | a sync skipped any peer whose tips were all below the floor, and a node that has caught up by blocks has only such tips | 3c93b10: go by its height too |
| seed 3271, 1 of the next 3,500 | a node fell 400 blocks behind on a healthy link | syncs that timed out were asked again, and each answer held the whole gap: 5 million duplicates to 0.8 million admissions | never repeat an open sync |
| `everyNodeLosesPowerAgainAndAgain` | with 3.9 s between losses of power, the graph gained two rounds in 14 s | the first nodes to resume finished round H + 1 among themselves, which restarted the others' 2 s wait for a standstill | that round is no sign of life |
| seeds 3412, 9827 and 19663, of 20,000 | a node followed blocks, with hundreds of events waiting for parents for ever | (read from a trace of the first) it walked back through missing parents a layer at a time, and after 30 s the path behind it was swept away | fc19fa9: keep an orphan that another waits for |
| `--scenario weak-uplink --nodes 100 --peak-seconds 10` | the whole network all but stopped | with a third down the rest wait for the weak node, so its events were never ordered late, and it never cut its payload | unanswered statuses also count as a clogged link |

The first two were in the paper's gossip, which has since been removed, so they have no tests.

**One failure was the checker's.** Seed 4951 had an action both receipted and later refused for a used number. Its ledger
took a checkpoint at every block, and receipts are kept for 256 checkpoints, after which "already used" is the right
answer. The seeds and cadences stayed. The check now knows the window, and also demands that the number really is used.

**Making rare paths run.** With the standard rules a coin is almost never needed and no event goes stale, so seeds draw
depths from 2 and coin periods from 3, and 4 in 10 of the small ones allow only 1 to 3 other parents.

**The sweep.** `./commons sim --seeds 20000` at 2e957bc took 577 s on 8 threads of a busy machine, for 292,297 simulated
seconds and 4.2 million actions. Three seeds failed, as above; each passes at that commit with the fix added. The whole
sweep was not repeated for this entry. Seeds in which a path ran: coin flips 937, stale events 4,634, pruning 16,316, pulls
19,417, blocks fetched 14,256, a loss of power with unsynced events 6,753.

**The weak uplink is better, not solved.** In that run, half a second before the peak ended, 218,512 actions had receipts
with the fix and 54,052 without, of about 400,000 due. Rounds still took a second each, and the nodes that came back took
20 s to catch up. The fix has no named test.

**A test that passed by luck.** Case 4 with one moment of cut survived its mutant (`only-free-or-advancing-events`), which
the random seeds caught. It now cuts at five moments, and fails without the defence.
