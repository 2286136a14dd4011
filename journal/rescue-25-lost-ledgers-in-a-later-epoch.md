# rescue-25: after a change of epoch, one sound ledger is not enough without a rescue. Open

Found by a tester, on four real nodes that had just moved to version 2 by a vote.

**How it shows.** `OneLedgerAfterTheMoveTest`, which is expected to fail. Three nodes of four lose only `data/ledger`. Each takes the fourth's snapshot and reaches its last block.
Then all wait "for more peers to say where they stand". Nothing is lost, and no answer is wrong. A rescue brings the network back.

**The cause.** A new ledger begins at the genesis, in epoch 0, and the event log begins in a later epoch. The node might sign again in an epoch of which it has forgotten all, so `Recovery.startingIn`
declares its folder restored. That holds for every epoch, also for the present one, whose log is whole. Restored nodes sign only once the others have moved on, and here too few others are left.
The mend in [521](521-what-a-rescue-names.md) was tried only in epoch 0. Version 1 had the same rule.

| Option | Against it |
|---|---|
| Count the disk as restored only in the epochs before the log's first | Likely the right mend. But it changes when a node may sign, so `DoubleSignModelTest` must cover it first. Not built |
| Note each epoch that the node enters as its first open one | A rescue from older backups may go on in a lower epoch, where the node would then hold no seat |
| Pass over version 1's epochs, in which nobody signs | It mends only the first epoch after the move |

**To avoid it,** copy the sound `data/ledger`, from a stopped node, before the others start.
