# limits-3: A slow disk during pay runs ran a node out of memory

**Found by** a model that tested the limits, on real processes. With blocks of about 70,000 rows, a node of 3 GB whose ledger wrote 15 MB a second ran out of memory after 50 to 90 s, in three of three runs. All its peers were up.

**Cause.** It followed its peers' blocks, and each of those waits for a sync before it is certified. Up to 32 could wait, whatever their size, with their undo logs. The sync stood behind up to 256 MiB of writes, whatever the heap,
and the statements' lines that waited for the disk were not counted at all. A histogram had 1.3 GB alive, with 15 blocks and 1.6 million outcomes.

**Fix.** Fetched blocks count among the uncertified, whose [share](../decisions/v5-one-budget-of-memory.md) holds back the next block. Writes have a twelfth of the heap, and the lines count in that.

**The same mistake elsewhere.** The bodies that wait for the ledger, the skipped blocks that are checked ahead, and the cache of receipts were limited by counts. The log's backlog, the buffer of events and the cache of pages ignored the heap. All have shares now.

**Tests.** `SmallHeapTest`, `HeapWeightsTest`, `WriteBehindTest.whatAStepKeepsCountsAgainstTheRoomUntilItHasRun`, `CheckedAheadTest` and `BlockSyncTest.blocksWaitForASlowLedgerOnlyAsFarAsTheirBytesFit`.

**Cost.** On a small heap the writer waits for a slow disk sooner, and fewer receipts and pages are cached. At 4 GiB the shares are about what the limits were.
