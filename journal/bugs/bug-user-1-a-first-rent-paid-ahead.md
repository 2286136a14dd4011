# user-1: A first rent that was paid ahead was collected again

**Found by** a tester who acted as a treasurer, on real nodes. In January a tenant set up Rent from February, and paid 300 under that name. In February the landlord collected 300 more.

**Cause.** No month was owed yet, so the ledger took the payment for an ordinary transfer.

**Fix,** from version 3. It is refused as *not due*. Counting it for the first month would be a guess, since it may as well be meant for the month before the mandate.

**Test.** `OwedOrPaidTest.aRentThatHasNotBegunTakesNoPayment`, which fails under version 2's rules. The tester's script and its control pass.
