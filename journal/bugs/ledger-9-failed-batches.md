# ledger-9: a failed batch was charged 86 times its size

Found by a review.

**How it showed.** 1.1 MB of failed batches took 98 MB of the co-op's room on the disks.

**Cause.** The price counted a line for each row, though a failed batch writes one.

**Fix.** A failed batch is charged one line.

**Test.** `FailedBatchesTest`.

**Cost.** A rule changed.
