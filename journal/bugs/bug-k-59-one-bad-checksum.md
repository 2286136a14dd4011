# k-59: One bad checksum made a node distrust its whole disk

**Found by** reading ([rescue-25](rescue-25-lost-ledgers-in-a-later-epoch.md)). Small damage to the ledgers of a third of the nodes stopped the network until a rescue, though every event log was sound.

**Cause.** Setting a ledger aside declared the folder restored. Such a node signs only once the others have moved on.

**Fix.** That line is gone. What a node has signed is in its event log and in `*.signed`, which have checksums of their own and are held against each other at every start. A damaged ledger is now the same as a deleted one. A ledger that a rescue has given up still makes the folder count as restored.

**Test.** `RecoveryTest.damagedLedgersOnHalfOfTheNodesNeedNoRescue`, on four real nodes. Without the fix no payment got a receipt in four minutes.
