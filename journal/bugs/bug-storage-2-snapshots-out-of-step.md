# storage-2: After a change of `snapshot-blocks`, no two nodes offered one snapshot

**Found by** a tester of storage, on four real nodes. All operators set the same new value, and restarted in turn. A node with an empty disk then waited for ever for "2 peers to offer one snapshot".

**Cause.** Each node counted the blocks from its own last checkpoint, so nodes that were once out of step stayed so.

**Fix.** Under version 3 that checkpoint goes by the height itself (`Cadence.isAtACheckpointsHeight`). Nodes meet again at a multiple of the setting, whatever parted them, and count actions and bytes from there. Under version 2 the old count stays, or a node with this release would fall out of step with those that still run the one before.

**Test.** `CadenceTest.ledgersOfferTheSameSnapshotAgain…`, at three beats, each seen to fail without the fix. The tester's script passes with and without its trigger.

**Cost.** Under load, at most one more checkpoint for every `snapshot-blocks` blocks.
