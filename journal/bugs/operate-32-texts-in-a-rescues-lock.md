# operate-32: erased texts stayed in the lock of a finished rescue

Found by a tester. Twins: [storage-21](storage-21-erased-texts-stay.md) and history-13.

**How it showed.** A day after its erasure a text was still in `data/rescue-lock`, on the nodes that had lost their disks before a rescue.

**Cause.** The lock holds the plan, with its events, and `finish` removes it only if the ledger can take the restart in.

**Fix.** A running node removes the lock once its ledger has left that epoch (`LockSweeper`). The manual says to delete the shared folder, which no node can do.

A tester then found the text in the lock of a rescue that was given up. So the lock also goes once its epoch has a block from 12 hours after the plan, which can then never be signed (`norInThatOfARescueThatWasGivenUp`, which was seen to time out without that).
A higher block is not enough: it may be a late disk's, and the lock still keep signatures from being split.

**Test.** `RescuePlansTest.noTextStaysInALockThatBindsNoMore`, which was seen to fail without the fix.

**The first case again.** On real processes no file of any node held the text 28 hours after its erasure.

**Cost.** None.
