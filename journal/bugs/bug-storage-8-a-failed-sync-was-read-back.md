# storage-8: what a sync had failed to write was read back

**Found by** reading. Linux marks pages clean when their sync fails. A node that started again would read those events from the cache, and take them for durable. A later loss of power would leave a hole in its log.

**Fix.** The event log cuts such bytes off at once. Nothing had been said of them yet. If the disk refuses that too, they stay.

**Test.** `FailingDiskTest.whatTheEventLogCouldNotSync…` failed without the fix. It shows the reading back. The loss itself takes a device that fails, and was not shown.

**RocksDB needs no such fix.** It names a table file in its manifest only once that is synced. An opening writes all that its log holds to new table files, and begins a new manifest. So nothing that it may have read from the cache alone rests on the old files. `UnwrittenSectorsTest.whatAnOpeningHasRead…` holds it to that, and failed once we had it put that writing off. No failing device was tried here either.
