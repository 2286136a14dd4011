# rescue-23: a ledger on a new disk did not outlast a loss of power

Found by the check from outside.

**How it showed.** Four nodes got empty disks in turn, each back before the next, and then all lost power. `data/ledger` was gone on all four, and every block with it. That is within the fault bound.
The loss of power was emulated. A file system that commits its whole journal at any sync hides it.

**Cause.** RocksDB syncs what is in its folder, but nobody synced the folder's name in `data/`. A first start or a restart did so by chance, and the first run on an emptied disk did not.

**Fix.** `RocksStore` syncs the parent folder whenever it opens a store to write.

**Test.** `VolatileDiskTest.aNewLedgerOutlastsALossOfPower`, which was seen to fail without the fix.

**The first case again.** `lab/outside/outside.js run --nodes 4 --seed 87256 --seconds 5 --rate 40 --trial new-disks-and-power` keeps every promise.

**Cost.** One sync at each start.
