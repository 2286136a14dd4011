# k-86: A dozen co-ops kept all others' pay runs out of every block

**Found by** a review, by reading.

**Cause.** Each co-op may take half of the rows that a block has left, so nine halvings leave less than a batch.

**Fix** (`PaymentPace`). From version 3, the last 101 batches' worth of the bucket serves only a co-op's first batch in the block. The bucket refills that part first. Its rate and its size are as before, so no block gets longer.

**A wrong guess** was that this takes a batch for each co-op beyond the bucket, which nodes could not apply, or a queue in the state.

**Test.** `CrowdedBlocksTest.aTreasuryStillPays` was an expected failure. The attack was not run on real nodes. A bulk payroll of 30,000 rows by 300 co-ops was, and was paid.

**Cost.** A burst by three or more co-ops gets 99,000 rows into its first block, where it could get nearly 125,000.

**Open.** Hostile co-ops can hold another to one batch a block. The kept part runs out if they are more than the batches that accrue between two blocks: by calculation about 80 at twelve blocks a second, and 20 at fifty.
