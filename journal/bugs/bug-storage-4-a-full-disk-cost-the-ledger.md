# storage-4: A full disk cost a node its ledger

**Found by** a tester of storage, on four real nodes. A disk filled faster than the supervisor looks, and got its room back in two steps. The node then logged `Column family inconsistency`, and set its ledger aside. On two of four nodes that stopped the network. No disk had changed a byte.

**Cause.** The failed write left half a record in RocksDB's log. With a little room RocksDB resumed by itself, saved some tables, and ran out of room again. Those tables then pointed past a torn log, which it calls corruption.

**Fix.** RocksDB never resumes (`RocksStore.NoResuming`). After a failed write its files stay as a crash would leave them, and only the next opening goes on. [fulldisk-1](bug-fulldisk-1-full-disks-on-every-node.md) opens the ledgers that are in that state already.

**The same mistake elsewhere.**

| An error that may pass | Was taken for | Now |
|---|---|---|
| The system will not let RocksDB look at a file, which that reports as corruption | Damage | An error, unless the file is missing |
| Any failed read or write, also on a thread that serves a peer | A reason to halt until the operator acts | The node starts again after 1 s, and the pause doubles up to 5 minutes (`Retries`) |
| A failed look for `restored`, `version` or `*.signed` | The file's absence | An error |
| A full disk during a repair | A reason to end the process | The node waits. Evidence links the event log, and no longer copies it |

**Tests.** `FailingDiskTest.afterAFailedWriteRocksDbDoesNotGoOnByItself` and `RecoveryTest.anErrorThatPasses…` were seen to fail without the fix. `FailingDiskTest.noFailedCall…` fails each system call of a store's life in turn. It passes even if RocksDB may resume, so it does not show this bug. The tester's script passes, with and without its trigger.

**What it missed.** A sector that stays unreadable was tried again for ever: [operate3-2](bug-operate3-2-a-bad-sector.md).
