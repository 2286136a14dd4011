# A forgery in a node's first batch was charged to the others

**Found by** restoring a [looser test](../decisions/v4-looser-tests-and-limits.md). When k-90 was mended, its test was changed to begin with a clean batch.

**Cause.** In a batch with a forgery, the other connections pay no more time than in the last batch without one. Until there had been such a batch, that price was unlimited. So a forger who spoilt every batch from a node's start on made the others pay double.

**Fix.** The price starts at nothing. The forger is fined as before.

**Test.** `PooledSignaturesTest.norInTheVeryFirstBatch` is the first test's own case. It charged 2 for 1 without the fix.
