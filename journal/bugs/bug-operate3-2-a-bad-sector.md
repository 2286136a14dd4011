# operate3-2: A bad sector kept a node out for good

**Found by** a tester of the operators' tools, on real nodes. Every read of one table file gave `EIO`. Each start exited, and a running node would have started again for ever.

**Cause.** Only a wrong checksum counted as damage. Since [storage-4](bug-storage-4-a-full-disk-cost-the-ledger.md) every error of the system was one that may pass.

**Fix.** The danger is storage-4 again: to give a sound ledger up for an error that passes. So `BadSector` asks for much. Just one file must open and fail to read, for a minute, while all others read and the disk takes new files. The ledger is then set aside with a mark. A later start takes it back if it reads again and the node has got no other state.

**Tests.** `RecoveryTest.aFileThatStaysUnreadable…` and `TornLedgerTest.oneThatWasUnreadable…`, seen to fail without the fix. The tester's script passes with and without its trigger. Its second half, an unreadable ledger that was set aside already, is in [fulldisk-1](bug-fulldisk-1-full-disks-on-every-node.md).

**Left to the operator.** A disk on which several files fail, and an unreadable event log. That may be a receipt's only record, and giving it up cannot be undone. The manual names the step.
