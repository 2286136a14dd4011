# rescue-26: a late disk that lost power lists too little of what a rescue gave up

Found by the check from outside (`--nodes 4 --seed 60200 --seconds 90 --rate 60 --trial late-disks,posts,recall`, at c186ede9). It broke promise 65.

**How it showed.** A rescue went on without node 0, which then lost power and came back. It went over to the restart, answered nobody from the lost blocks, and saved 468 to 656.
But it had itself given receipts from two later blocks, and `commons rescue given-up` listed neither.

**Cause.** A receipt rests on the synced event log, so a loss of power may take the ledger's last blocks. Their certificates go with them, and in a history that was given up nobody signs them again.
Only what the ledger held was saved. If that ended before the restart, no file was written at all.

**Fix.** `LateDisk` folds the log onto the stopped ledger, and saves those blocks too, marked as uncertified. It needs no copy of the ledger, since no uncertified block reaches the disk. Reading the code showed three more ways to the same loss:

- The node noted that its epoch had ended before it saved. After a loss of power in between it would not have ordered that log again. It saves first now, by a rename.
- Peers' blocks or a snapshot could take the ledger over the restart before the graph had ordered the log, and then nothing diverged. `LogAheadOfLedger` folds the log first. Folding it at every start would build a second graph, seconds at 300 nodes; stopping whenever the log merely reaches beyond a restart would stop nodes that have lost nothing.
- `commons rescue finish` on a disk that the plan went without.

**Erased texts.** A client sends a lost post again, and its author may then erase it, while the file kept the text for good. Emptying the texts after 12 hours would lose the only copy of posts that had receipts. So `GivenUpSweeper` takes a text out once the network's ledger has a post with that body.
It follows the chains of the spaces concerned. The action's receipt would be a cheaper sign, but is found only among the last 33 million, and a used number may be a rival's.

**Left.** Blocks that the node had from peers, or certified before its own log was synced, are on its disk nowhere after a loss of power. A log of version 1 is not folded.

**Tests.** `RescuePlansTest.aLateDiskListsWhatOnlyItsLogDecides`, which was an expected failure, and the three after it.
