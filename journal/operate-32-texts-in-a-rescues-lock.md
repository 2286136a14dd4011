# operate-32: erased texts stayed in the lock of a finished rescue

Found by a tester. Twins: [storage-21](storage-21-erased-texts-stay.md) and history-13.

**How it showed.** A day after its erasure a text was still in `data/rescue-lock`, on the nodes that had lost their disks before a rescue.

**Cause.** The lock holds the plan, with its events, and `finish` removes it only if the ledger can take the restart in.

**Fix.** A running node removes the lock once its ledger has left that epoch (`LockSweeper`). The manual says to delete the shared folder, which no node can do.

**Test.** `RescuePlansTest.noTextStaysInALockThatBindsNoMore`, which was seen to fail without the fix.

**The first case again.** On real processes no file of any node held the text 28 hours after its erasure.

**Cost.** None.
