# rescue-25: after a change of epoch, one sound ledger was not enough without a rescue

Found by a tester, on four real nodes that had just moved to version 2 by a vote.

**How it showed.** `OneLedgerAfterTheMoveTest`. Three nodes of four lose only `data/ledger`. Each takes the fourth's snapshot and reaches its last block.
Then all wait "for more peers to say where they stand". Nothing is lost, and no answer is wrong. A rescue brings the network back.

**The cause.** A new ledger begins at the genesis, in epoch 0, and the event log begins in a later epoch. The node might sign again in an epoch of which it has forgotten all, so `Recovery.startingIn`
declares its folder restored. That holds for every epoch, also for the present one, whose log is whole. Restored nodes sign only once the others have moved on, and here too few others are left.
The mend in [521](../decisions/521-what-a-rescue-names.md) was tried only in epoch 0. Version 1 had the same rule.

| Option | Against it |
|---|---|
| **Count the disk as restored only in the epochs before the log's first** | It changes when a node may sign |
| Note each epoch that the node enters as its first open one | A rescue from older backups may go on in a lower epoch, where the node would then hold no seat |
| Pass over version 1's epochs, in which nobody signs | It mends only the first epoch after the move |

**The mend.** A node starts with the first epoch that it remembers, in place of a flag, and nothing is written for this any more. The log loses only its oldest segments, and each begins with a copy of the node's newest event.
So from the first epoch in which it holds an own event, it holds the last of each. `DoubleSignModelTest` now also loses ledgers: no node forks when all three honest ones do, and one does if it trusts its log in a trimmed epoch.

A ledger that is found *damaged* still makes the whole folder count as restored, since that disk has shown that it returns wrong bytes.
