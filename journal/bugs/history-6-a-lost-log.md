# history-6: a node that had lost one of its ledger's logs said `serving` without the blocks that were in it

Found by a tester.

**How it showed.** The older of RocksDB's two `*.log` files was deleted. The node warned of nothing, mended its state by a snapshot, and was back in 6 s. It had none of the first 769 blocks, and never fetched them. `audit` passed the folder.

**Cause.** RocksDB replayed the newer log over the hole. `SyncMark` compares only the newest write, which was there. A snapshot's gap begins at the last checkpoint, which was there too.

**Fix.** RocksDB now notes each closed log in its manifest, and reports a missing or short one as corruption. The node sets the ledger aside and fetches everything, and `audit` fails.
Another tester then left the same hole with a log of the right length that read as zeros. So each log now also names where the one before it ended, and no replay passes a hole.

**Tests.** `DamagedLogTest.aLostLogIsDamageThoughALaterOneIsWhole` and `noLogIsReplayedAfterOneThatReadsAsZeros`, which were seen to fail before.

**Rerun.** Both testers' trials keep every promise (`lost-files` and its form with zeros, seed 41273). Repeated losses of power on all four nodes had no ledger taken for damaged.

**Cost.** A record in the manifest for each log, and one in the log.
