# storage-1: A node whose disk hung said that it served

**Found by** a tester of storage, on four real nodes. One disk's syncs stopped returning. Its node signed nothing more, but said `serving`, and a peer's `doctor` said that the network could lose one more. Stopping that peer stopped the receipts.

**Cause.** Nothing asked how long a sync had waited. Certificates still came from the others, so the node looked level.

**Fix.** `Durability.isStuck` holds once no sync of the event log has finished for `STALL_MILLIS`. The node is then not current, waits "for its disk to finish a write", and tells its peers, who stop counting it as a signer. The wait is counted in sweeps, so a paused process says nothing against its disk. It reuses the word for a ledger that is behind its log, so no message changes.

**Test.** `RecoveryTest.aNodeWhoseDiskHangs…`, which was seen to fail without the fix. The tester's script passes with and without its trigger. 300 simulated nodes passed the peak and the stall.

**Cost.** Such a node no longer answers reads from its own ledger.
