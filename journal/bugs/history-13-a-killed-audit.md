# history-13: a killed audit left erased texts in the data folder for good

Found by a tester.

**How it showed.** `commons audit` was ended by a signal. A post was erased afterwards, and over a day later `data/scratch` still had its text.

**Cause.** An audit or a rescue builds a ledger there, and deletes it only if it ends by itself.

**Fix.** A node deletes that folder when it starts. It holds the data folder's lock then, so nobody is using it.

**Test.** `SetupTest.whatAKilledAuditHasLeftIsDeleted`, which was seen to fail before.

**Rerun.** The tester's script exits with 0.

**Cost.** None.
