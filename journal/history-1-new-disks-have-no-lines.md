# history-1: disks that are replaced in turn take every statement off the nodes. Open

Found by a tester. It is what was left of promises-2, and the root of archive-1 and history-2.

**How it shows.** With no archive running, each of four disks was replaced once the last node was back. Then no node gave any of 20 statements, or of 20 actions by number. By position all came.

**Cause.** `SkippedBlocks` saves the blocks that a snapshot skipped, and their receipts, but writes no lines.

**Tests.** `SnapshotTest.aNewDiskHasEveryLineOnceItHasWhatItSkipped` and `aNewDiskHasTheLinesAboveWhatIsReleased` are expected to fail.
