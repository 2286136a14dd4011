# storage-6: RocksDB went on after a hole in its log

**Found by** a tester of the core, by reading, and then shown on the real store with no node. A loss of power may leave zeros in the unsynced part of the log, with later writes after them. The store then had writes 0, 1 and 3, and said nothing.

**Cause.** RocksDB takes zeros in a record's place for padding, and skips to its next block of 32 KiB. It notices only if that block begins in the middle of a record. The hundred holes of [storage-5](bug-storage-5-zeros-in-the-manifest.md) all did, so it was wrong to conclude from them that the log was safe.

**Fix.** Before a node or a rescue opens its ledger, `UnwrittenSectors` cuts each log at the first such place. A gap in the writes' numbers would not show it, since files that pass through no log take numbers too.

**Test.** `UnwrittenSectorsTest.noWriteAfterAHoleInTheLogIsTaken`, seen to fail without the fix.

**Cost.** A start reads the logs once more, which is about 128 MB at most.
