# k-9: After a loss of power, a late disk's list of lost actions is incomplete

**Found by** reading rescue-26. A node that follows its peers' blocks has no events for them, and syncs its ledger only every 16 blocks or more. If it loses power and a rescue then gives those blocks up, `commons rescue given-up` lacks the last of them, though the node gave receipts from them. A log of version 1 is not read for the list either.

**Fix.** A block that was replayed from a peer, and has positions, is synced before any reader sees it. The first form synced it together with its posts' texts, under the readers' lock, where a slow disk would have held up every read. The second let the texts follow unsynced, which [lost some](bug-operate5-1-a-second-outage-lost-texts.md).

**Test.** `BeyondTheFaultModelTest.aFetchedBlockThatGaveAReceiptOutlastsALossOfPower`, which was expected to fail until then.

**Cost.** A node that catches up by blocks waits for syncs. At first there was one for each block. A tester of the fix read that a disk whose sync lasts as long as a round would then never catch up.
So all fetched blocks whose certificates are waiting share one (`fetchedBlocksShareOneSync`). That hang was not run on real nodes.

**A log of version 1** was not read for the list, since `LateDisk` knew only the live ledger. It now takes either version's `Engine`. `rescue finish` uses that, and so does a late disk's first start, once a peer has shown it a restart.
That start runs the log on a copy, and then takes another, since a ledger cannot go back. If its ledger holds abandoned blocks too, those follow in a second file.
`MoveTest.aLateDiskListsWhatOnlyItsLogOfVersion1Decides` has both ways.
