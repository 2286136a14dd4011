# storage-2: after a vote to release, an archive attested to up to 63 later blocks that it had left out

Found by a review.

**How it showed.** The vote let go the blocks up to 1,837. The archive began at 1,857, and attested. Once the nodes had dropped them, the payments between had no receipts.

**Cause.** A segment had to have all its 64 blocks, so the waived height was rounded up.

**Fix.** A segment may lack any block that a vote has let go, and no other: `CheckedArchive` holds the store and the seed to that. So the blocks just before a gap are kept too.

**Test.** `ReleaseVoteTest.thePaymentsJustAfterAVoteKeepTheirReceipts`. The review's form of it failed on the old code.

**Rerun.** The review's script on four real nodes (a vote, an archive whose node lacks the first blocks, then new disks for all) now exits with 0, and the first payment after the vote has its receipt.

**Cost.** Format: a segment's index may have empty entries.
