# operate-13: a disk that ran out of inodes halted the node for good

Found by a tester.

**How it showed.** The next segment of the event log could not be made. A minute after the inodes were free again, the node was still halted.

**Cause.** A failure was taken for a full disk only if few bytes were free.

**Fix.** So is one that says there is no room, or after which no file can be made. The node starts again once it can make 64 files. One that finds no room as it starts, and used to exit, waits and tries again.

**Test.** `RecoveryTest.aNodeWhoseWriteFoundNoRoomGoesOnThoughBytesWereFreeAllAlong` and `soDoesOneThatFindsNoRoomAsItStarts`. Both fail with the fix undone. The tester's script, on a small file system of its own, now passes.

**Cost.** A node that halted because its disk could not be written at all now starts again by itself when it can be.
