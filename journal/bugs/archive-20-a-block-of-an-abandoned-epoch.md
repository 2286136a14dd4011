# archive-20: a block of an epoch that a rescue has abandoned is still believed

Found by a tester, with [archive-19](archive-19-an-abandoned-epoch-in-an-archive.md). Mended by [500](../decisions/500-an-epoch-is-named-by-the-block-that-began-it.md) and [501](../decisions/501-which-history-wins.md); what follows is how it stood before.

**How it shows.** A rescue gives up certified blocks, among them the end of an epoch and some blocks of the next. The rescue then begins another epoch of that number. If enough of the same keys sit in both, the lost blocks' certificates hold under the true roster.
Whoever kept them can show them, and a client, a node or an archive believes them: a lost receipt, an old balance, or another action at a true receipt's position. A liar can, and so can an archive that ran through the rescue, until it is started again.
An archive that a liar deceives so could attest to lost blocks, and the true ones be dropped; that is by reading.

**Cause.** A block names its epoch by number only. `Verifier.isGivenUp` shuts out what lies beyond the known end of an epoch, but has nothing by which to tell two epochs of one number apart. Events have the same fault ([rescue-24](rescue-24-a-late-disk-in-another-epoch-of-the-same-number.md)).

**What was tried.** The fix of archive-19 has an honest archive drop such blocks, by their links and by asking the nodes. That cannot help a client, which sees one block and not the chain to it.
The mend is for a block's signature to cover the hash of the block that began its epoch. That changes what every node signs and both libraries check, and has not been tried: it was found too late to be tested.

**To avoid it.** After such a rescue start every archive again, and empty the data folders of the nodes that were left out. Neither helps against a liar.

**Test.** `RescuedArchiveTest.norIsABlockOfAnAbandonedEpochBelieved`, which is expected to fail.
