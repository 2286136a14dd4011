# operate-16: one flipped bit in the ledger's log dropped later blocks without a word, and `audit` passed it

Found by a tester.

**How it showed.** The audit said "Nothing differs" up to a position far below the one that the node had served, and deleted the damaged file. A node that started on it logged no warning. Flips in two table files passed too.

**Cause.** RocksDB stops at the first bad record of its log, as it must after a torn write. The audit opened the store to write, and read only some tables.

**Fix.** After each sync the store notes how far that reached (`SyncMark`). A node that opens below the mark warns, and fetches the rest from its peers. The audit first opens the store to read only, fails if it ends below the mark, and verifies every checksum.

**Test.** `DamagedLogTest`, whose first case fails with the fix undone.

**Cost.** One more file, and an unsynced write of 16 bytes with each sync. A copy of a running node's folder may draw the warning.
