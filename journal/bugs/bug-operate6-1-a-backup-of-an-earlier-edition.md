# operate6-1: a backup of the shards did not bring back a period that was coded again since

**Found by** a tester of the operators' tools, on four real nodes.

**How it showed.** Every seat backed up `data/shards/`, a member erased one post, and three disks of shards failed. With all backups put back, 31 other posts were still lost. No alert fired.

**Cause.** A seal names only the newest edition, and seats took an earlier one as a source only after a rescue. A seat that could not get the sealed edition even deleted the backup's parts that had the erased text.

**Fix.** For a doubted period a seat also codes the new edition from any earlier one on its disk, without the texts that are erased since. It no longer deletes those parts if it is the others' shards that are lacking.
If the period stays lost, the `RemainsEraser` takes the texts out, as before. A lost period now has a margin of -1, so `CommonsHistoryIsThin` fires.

**Tests.** `BeyondAThirdTest.backupsOfTheShards…` and `aLostPeriodHasNoMargin`, both seen to fail.

**What stays.** Only seats with a backup make their own new shards, and the others need a third of the roster's. So backups from before the roster has about doubled may be too few.
