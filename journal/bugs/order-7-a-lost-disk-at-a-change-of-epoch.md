# order-7: a node that lost its disk just after a change of epoch signed a slot twice

Found by a review. It is near [operate-1](operate-1-emptied-nodes-as-witnesses.md).

**How it showed.** Two liars let only one node certify an epoch's last block. It signed in the next epoch, lost its disk, rightly signed in the old epoch's void rounds, and then signed the next epoch's first slot again.

**The cause.** Once a node had signed anything, its log counted as complete for all later epochs too.

**The fix.** On an empty or old disk a node signs only once its ledger has certified round H - 1 of this epoch, where H is the highest round in its peers' answers. Had the epoch ended while its former self ran, the last round would be H - 1 at most, so it has not.

**The test.** `LostDiskAtAnEpochChangeTest`, in the simulator. `DoubleSignGuardTest` only gained the new argument.

**The first case again.** That test is the first case.

**The cost.** Such a node also waits for a certificate four rounds behind the one that it would sign in, which a running network has.
