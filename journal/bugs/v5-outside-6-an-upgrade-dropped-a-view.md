# outside-6: An upgrade dropped the trial balance

**Found by** a model that tried the product against outside tools. In PostgreSQL, a co-op's own view on `trial_balance` kept the upgraded mirror from starting, and an accountant's grant on it was lost.

**Cause.** The upgrade dropped the view and made it anew. PostgreSQL keeps dependants and grants by the object, and not by its name.

**Fix.** `Database.replaceView` uses `create or replace` there, and drops only in SQLite. It runs once, by the new table `versions`: at every start it would wait for readers' locks.

**Test.** `MirrorRowsTest.anUpgradeKeeps…` failed before.
