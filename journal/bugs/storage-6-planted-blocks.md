# storage-6: a founder could plant blocks in the copy of `founded/` that a newcomer starts from

Found by a review. It is the same bug as [operate-4](operate-4-a-forged-founding-state.md).

**How it showed.** Two more files held a block with an unsigned transfer, and the newcomer's ledger opened at that block.

**The cause.** The store took in files for every table.

**The fix.** It takes in only `Table.FOUNDED`.

**The test.** `FoundingCopyTest.aBlockThatNobodySignedOrCertifiedIsNotTakenIn`.

**The first case again.** That test is the first case.

**The cost.** None.
