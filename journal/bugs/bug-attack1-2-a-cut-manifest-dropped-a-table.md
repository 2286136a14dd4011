# attack1-2: Cutting a damaged manifest dropped a table unnoticed

**Found by** a tester of the fix of [storage-5](bug-storage-5-zeros-in-the-manifest.md), on real nodes. The manifest's last sector read as zeros, though it had been synced. The node served and passed its audit, but had lost its own statement lines.

**Cause.** That fix took all zeros at the end for unsynced. It assumed that RocksDB would miss whatever a synced record named. But a file that is written in bulk passes through no log.

**Fix.** After each such file the store notes the manifest's length, in `INGESTED`. Nothing before that is cut, so those zeros are damage again. A store without the note opens as before.

**Test.** `UnwrittenSectorsTest.zerosOverTheSyncedRecordOfABulkFileAreDamage`, seen to fail without the fix. The tester's script passes with and without its trigger.
