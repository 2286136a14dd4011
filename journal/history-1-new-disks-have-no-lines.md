# history-1: disks that were replaced in turn took every statement off the nodes. Fixed while nothing is released, and otherwise open

Found by a tester. It is what was left of promises-2, and the root of archive-1 and history-2.

**How it showed.** With no archive running, each of four disks was replaced once the last node was back. Then no node gave any of 20 statements, or of 20 actions by number. By position all came.

**Cause.** `SkippedBlocks` saved the blocks that a snapshot skipped, and their receipts, but wrote no lines. A line hangs from its account's chain, and the snapshot has only the chains at the gap's end.

**Fix.** At the genesis every chain is empty. So a node that fetches from block 1 follows the chains itself, in a table on its disk, and writes each block's lines as the gap's beginning passes it (`SkippedLines`).
The lines are saved before the chains, and those before the gap's progress. The gap is not closed, and the node not back, until it has them.

**Tests.** `SnapshotTest.aNewDiskHasEveryLineOnceItHasWhatItSkipped`, which was seen to fail before, and `theLinesOfTwoGapsInARowAreWholeWheneverPowerIsLost`.

**Rerun.** The tester's trial (seed 18025, four real nodes) now gets all 20 statements and all 20 actions by number, and keeps every promise.

**Cost.** A table of about 45 bytes for each account that has a line in the gap, which is not deleted afterwards. The ledger's writer reads each skipped block once more, and hashes its lines. That was not measured at scale. No message has changed.

## What is open

A gap that begins later gets no lines. The archives write them from the blocks, unless they have a gap themselves (archive-1, history-2). Two tests in `SnapshotTest` are expected to fail.

- **The node fell behind, or has an old disk** (`aLedgerThatFellBehindHasEveryLine...`). No peer is needed: `Table.ACCOUNTS` has the chains at its last checkpoint, which is where the gap begins. They could be copied to `SKIPPED_CHAINS`
  before the staged snapshot is committed. An earlier gap may still be open then, so each gap needs its own chains.
- **Something is released** (`aNewDiskHasTheLinesAboveWhatIsReleased`). The chains at the released height must come from a peer. Going forward, a lie shows only at the gap's end, and the released height moves meanwhile.

The design that would mend both, and replace `SkippedLines`' rule, goes backward. It has not been built.

1. The table of chains begins as the snapshot's, which are certified.
2. For each block, the newest first, a peer gives the chains that the block's accounts had before it: 37 bytes each, from its own lines (`reaching`, `through`, `walk`).
3. The node writes the block's lines from those. If they lead to the table's chains, they are true, and replace them. If not, that peer has lied.
4. It stops at the released height, wherever that is by then, and is back only there.

It needs a message, a stand-in and an audit in the simulator, and a way on for a node whose peers all lack those lines.
