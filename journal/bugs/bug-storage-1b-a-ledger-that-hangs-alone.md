# What was left of storage-1: a ledger that hangs alone

**Found by** a tester of that fix, and shown again on four real nodes. Only the syncs of `data/ledger` hung. After 130 s the node still said `serving`, and a peer's `doctor` that one more could go. It would have stopped at the end of the epoch.

**Cause.** Only the event log's syncs were watched. The ledger's writes queue in memory, up to 256 MB.

**Fix.** The node tells `Durability` which write the ledger's disk is at. One that lasts 30 s counts as a hung disk, like a sync of the log. That is longer than the log's 5 s, since a checkpoint is large, and all nodes write theirs at once.

**Test.** `RecoveryTest.soDoesOneWhoseLedgerAloneHangs`. On the real nodes, `/ready` failed after 35 s, `doctor` warned, and the node served again once its disk went on.
