# clients-2: a payment that was repeated in two terminals was made twice

Found by a review. Twins: clients-3.

**How it showed.** In a stall, `pay` was repeated as it advises, and repeated again while that one waited. Both said "done", at two positions.

**Cause.** A repeat locked the pending file again, so the next took it for a separate payment under way, and signed anew.

**Fix.** Only the command that makes the file holds the lock. Making it and looking for it take turns under the wallet's lock, so no command sees a new file before it is locked. A command that is started while the very first still runs remains a second payment, and OPERATING.md says so.

**Test.** `RepeatsTest.aPaymentIsMadeOnceThoughTwoRepeatsOverlap`. The review's own test failed before the fix. Its script on four real nodes now exits with 0.

**Cost.** None.

**Since then** the rule of [clients-61](clients-61-a-repeat-that-fails-beside-one-that-succeeds.md) has replaced what this says of payments.
