# rescue-22: a disk that turned up after a rescue served the blocks which that had given up

Found by a tester. Twin: [rescue-9](rescue-9-a-node-that-missed-the-rescue.md).

**How it showed.** A rescue went without the only node that held the last 200 blocks, as the manual allows. Later that machine booted. It said `serving` on its own branch, then took a snapshot, and kept those blocks for good.
It contradicted 550 of 1,373 receipts from after the rescue. No liar was needed.

**Cause.** Nothing compared a ledger with the certified end of its epoch. A node took peers that were lower for a sign that it was current, whatever their epoch.

**Fix.** A starting node whose peers have left its epoch answers no client until it has too (`ReadGate`). If its ledger stands still for 2 s meanwhile, it fetches the epoch's end.
If that is at or below its own newest block, it sets the ledger aside, and comes back as after a lost disk. That is checked before any snapshot too.

**Test.** `RescuePlansTest.aLateDiskGivesUpTheBlocksThatTheRescueWentWithout`, which was seen to fail without the fix.

**The first case again.** On real processes the node never served its branch, was back in 7 s, and kept all 1,344 receipts. Its folder passed the audit.

**Cost.** The ledger that is set aside may be the only record of the lost receipts, and is emptied after 12 hours like any other. The log says to copy it.

**Not covered.** A branch that was given up and holds a change of roster of its own. That is [rescue-24](rescue-24-a-late-disk-in-another-epoch-of-the-same-number.md).
