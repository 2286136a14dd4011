# A rescue from a follower left a period that no node could give

**[Mended](v5-n-45-a-rescue-merges-ledgers.md).** Found by a fresh disaster at `5ab7e900`: `./commons sim --disasters --first-seed 77001294 --seeds 1 --verbose`. The seed passes at `dc48c231` and `62bd2ca4`, which proves little, since a seed's story changes with the code.

**How it showed.** After the second rescue all four seats served, but for a minute each went on asking for its shards of period 12, which has block 253. The simulator demands that none is lacking. No answer was wrong, and nothing was signed twice.

**The story.** Node 3 was cut off at block 252. Node 5, which had no seat, joined by the snapshot at block 256, and followed to 392. Then the three other seats lost their data. Their `*.signed` refused a restart from node 3, so the rescue took node 5's ledger.

**The likely cause,** from the run's log alone: node 5 had skipped block 253, and the only shards and copies of it were on the three lost disks. That is the limit on pruned history in the guarantees. The simulator counts on one node that keeps all history, and here the rescue went beyond that node's last block.

**Not settled.** Node 3's events could still make blocks 253 to 262, and nothing uses them. Whether `commons_history_lost` counted the period was not looked at. Neither the product nor the simulator's demand was changed.

**Test.** `DisasterTest.seed77001294BreaksNoPromise` runs that seed.

**The seed no longer shows it.** A change of when inventories are sent gave that seed another story, and it passes. Nothing was mended. Run it at `5ab7e900` to see the fault.
So this bug is open and has no expected failure, until its case is scripted.
