# ledger-7: no vote helped a treasury after 2,882 runs

Found by a review.

**How it showed.** No further batch took a position, though the operators voted four times the memory.

**Cause.** An account's memory was capped at 1 MiB, whatever its co-op had.

**Fix.** The cap is gone. An account may have a sixteenth of its co-op's.

**Test.** `AccountMemoryTest`.

**Cost.** A rule changed. Sixteen members can fill a large co-op's memory, as they could a small one's. The total is the same.
