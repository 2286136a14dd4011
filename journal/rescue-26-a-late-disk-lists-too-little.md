# rescue-26: a late disk that lost power lists too little of what a rescue gave up

**Open.** Found by the check from outside (`--nodes 4 --seed 60200 --seconds 90 --rate 60 --trial late-disks,posts,recall`, at c186ede9). It breaks promise 65.

**How it showed.** A rescue went on without node 0, which then lost power and came back. It went over to the restart, answered nobody from the lost blocks, and saved 468 to 656.
But it had itself given receipts from two later blocks, and `commons rescue given-up` listed neither.

**Cause.** A receipt rests on the synced event log, so a loss of power may take the ledger's last blocks. Their certificates go with them, and in a history that was given up nobody signs them again.
`GivenUpBlocks` saves only what the ledger holds. If that ends before the restart, no file is written at all.

**What it costs.** The actions were lost by the rescue, which takes a third of the disks. This fault loses the operator's record of the last of them, once the log is emptied 12 hours later. A member's receipt still shows the action, and their client says that it was given up.

**A mend** would fold the log onto a copy of the ledger, as `LastBlocks` does for a plan, and save those blocks as decided but not certified. The file's format has no place for such blocks yet.

**Test.** `RescuePlansTest.aLateDiskListsWhatOnlyItsLogDecides`, which is expected to fail.
