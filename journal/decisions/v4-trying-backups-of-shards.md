# Trying backups of shards: lost periods keep a restorable one waiting

[Backups of different times](../bugs/v4-backups-of-different-times.md) had run only in the simulator. This is one trial on four real nodes with `history = 0 MB`.

Members sent 560 posts and 22 payments, and one more payer kept blocks coming. Once those were released, each ledger was replaced in turn, so that no whole copy was left. Each seat's `data/shards/` was then
copied at a different time, 40 to 60 s apart, and one or two posts were erased after each copy. So the backups held four editions of period 0, which had both full pages of posts.

| Step | Result |
|---|---|
| Control: all shards are wiped | 44 periods are lost, and node 0 gives no old post, receipt or statement |
| All four backups are restored | **Held.** The nodes are ready in 23 s. Each gives all 555 unerased posts, 5 as erased, 78 old receipts and the statement. Within 62 s no period is lost, and no erased text is found on any disk |
| All shards are wiped again, and all backups but seat 1's are restored | **Broke.** After two minutes three nodes lack about half of the sampled posts. Seat 1 lacks all of period 0, receipts too. No answer is wrong |
| Seat 1's backup is added | The nodes give 27 of 28 sampled posts, but period 0 is still not coded anew a minute later |

## What broke

By the second restore the nodes had pruned periods that were newer than the backups. Those were lost for good, as some will be after most real disasters.
The logs show tries at a new edition for exactly eight periods, 37 and 43 to 49, all of that kind, and none for period 0.

**Cause (read, and it fits the logs).** `PeriodRules.review` opens an edition of a doubted period only while fewer than `MAX_OPEN_FOR_IMPORTS`, 8, are open. `giveUpIfStuck` closes a hopeless one only after an hour.
So each eight lost periods can keep a restorable one waiting for an hour. Periods whose backups are all of the sealed edition need no new one, and came back at once.
An hour is also when a node takes erased texts out of a lost period, which destroys parity. The restored files may thus be spoilt before their turn comes, so keep the backups.

This has since been [reproduced and mended](../bugs/v4-lost-periods-wait-for-nobody.md).

## Not tried

- Waiting out the hour, and three backups while no other period is lost. So decoding from the parity of another edition is still shown only in the simulator.
- The trial's own wait for the fourth new edition, 60 s, ran out: erasures are gathered for 25 ms for each block of history. We restarted the same nodes, and compared with the proved posts and receipts that they gave before the wipe.
  The posts had been compared with those sent, and the statement's amounts and references were.
- The search for erased texts was for their unique first words. It found four of the five in the backups, so it says nothing of the fifth, or of parity.
