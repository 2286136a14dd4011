# clients-9: books that were kept from the feed counted every pay run twice

Found by a review.

**How it showed.** A run of 100 and a transfer of 1 added up to 201.

**Cause.** `movementsOf` gave the rows for the batch, and again for each row's own entry.

**Fix.** A batch moves nothing itself. The Java library has no such function.

**Test.** "the movements in a payer's feed add up to what was paid", in `web/browser/treasury.test.ts`. The review's own test failed before the fix.

**Cost.** None.
