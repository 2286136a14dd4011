# n-3: A key that got 402 counted as new

**Found by** the model that wrote version 4's fences, and listed as a limit. A till is told *unsent*, and takes cash. The store is lost, and a late repeat of the request pays.

**Cause.** Only the store knew of that answer, and the port signed whatever the statement did not show.

**Fix.** [No unknown key is signed](../decisions/v5-a-key-is-signed-only-if-it-is-new.md) from a store that is new, a backup, or older than the ledger. A 402 takes one of the run's numbers, which the port uses up once the ledger runs, so
it dates a copy as a payment does. A key with the header `Port-Run` is signed by no other run at all.

**Tests.** `PortStoreTest.aKeyThatGot402DoesNotPay…` and `norIfItNamesItsRun…`.

**Open,** for a key without the header: the file is copied while the mirror runs, no action of the port's is applied after that, the mirror dies in the stall in which it said 402, and that copy is put back. File and ledger are then just what a
kill at the time of the copy leaves. So no port can refuse the key and also go on after kills. `PortStoreTest.norIfItNamesNoRun` is expected to fail.
