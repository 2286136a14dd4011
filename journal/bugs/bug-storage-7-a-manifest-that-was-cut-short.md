# storage-7: a manifest that was cut short dropped a table unnoticed

**Found by** reading the fix of attack1-2, and shown on the real store, without a node.

**Cause.** RocksDB takes a manifest that ends early for a torn write. A bulk file passes through no log, so nothing missed its blocks. The mark of what was synced was held only against zeros.

**Fix.** Every opening holds the manifest's length against that mark. A shorter one is damage, so the ledger is fetched anew.

**Test.** A new case of `UnwrittenSectorsTest.zerosOverTheSynced…`, which failed without the fix.
