# k-9: After a loss of power, a late disk's list of lost actions is incomplete

**Found by** reading rescue-26. A node that follows its peers' blocks has no events for them, and syncs its ledger only every 16 blocks or more. If it loses power and a rescue then gives those blocks up, `commons rescue given-up` lacks the last of them, though the node gave receipts from them. A log of version 1 is not read for the list either.

**Open.** The fix is to sync each fetched block before any reader sees it. That puts a flush between every two blocks of the nodes that are behind already. It would save no receipt, and the list would still lack what only the lost disks had. It was not built or measured.

**Test.** `BeyondTheFaultModelTest.aFetchedBlockThatGaveAReceiptOutlastsALossOfPower`, which is expected to fail.
