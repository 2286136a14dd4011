# rescue-17: nodes that had lost only their ledgers began an ended epoch again

Found by reading. Twin: [operate-1](operate-1-emptied-nodes-as-witnesses.md).

**How it showed.** Four real nodes changed epoch, and ran until their logs were trimmed. Three then had `data/ledger` deleted, and were started without the fourth. They said `serving`, and certified other blocks of epoch 0, from height 1.
None of 23,617 receipts was in that history. No liar was needed. It is beyond the fault bound, but inside what is promised of lost disks.

**Cause.** Each log held the last event that its node had signed, so the folder passed for original. The ledger began again from the founding state, in an epoch of which the log held nothing. So each took it that it had signed nothing there.

**Fix.** A folder is old if all the node's own events in its log are of later epochs than the first in which it may hold a seat. A log that reaches back to that epoch still counts, since a crash can take an epoch's last block. So does that of a rescue's signer.

**Test.** `SetupTest.aLedgerThatIsOlderThanTheLogsFirstEpoch...`, which was seen to fail without the fix. The two after it keep those exceptions.

**The first case again.** The three waited, and answered no client. After a rescue with the fourth, all four had all 24,167 receipts.

**Cost.** A node whose ledger is of such an epoch waits for the others to move on, as one with a damaged ledger does.
