# storage-3: Damaged statement lines were logged, and never mended

**Found by** a tester of storage, on real nodes, with one flipped bit. Every statement that needed those lines failed at that node, which went on saying `serving`.

**Cause.** Readers reported damage only through `StateHolder.reading`. The lines, the coding of history and the shredder read past it.

**Fix.** `RocksStore.call`, through which every read goes, notes the damage, and the next write fails with it. The supervisor then sets the ledger aside, as for any other table.

**Test.** `ScanTest.aChangedByteInTheMiddleIsReportedAsDamage`, whose new assertion was seen to fail without the fix. The tester's script passes with and without its trigger.
