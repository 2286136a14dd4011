# rescue-16: one flipped bit in a note kept a node from its seat

Found by a tester, by reading, in the fix of [rescue-9](rescue-9-a-node-that-missed-the-rescue.md).

**How it showed.** In a test of the data folder, `first-open-epoch` was read as 3 instead of 1. A node holds no seat in any epoch below that number.

**Cause.** The file had no checksum.

**Fix.** It has one, and a damaged file counts as none. A node that still needs the note halts once more, and writes it again.

**Test.** `DataFolderTest.aDamagedNoteOfEndedEpochsCountsAsNone`, which was seen to fail without the fix. It is the first case.

**Cost.** The file is no longer text.
