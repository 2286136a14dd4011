# Seed 10101983: A simulated liar failed on an empty item

**Found by** a sweep of fresh seeds, as "a node failed" with an index out of bounds.

**Cause.** The trace ends in the simulator's `Flooder`, which spoils the signatures of items that it has overheard. This one had no bytes, as those of a costly hoard have none. No code of a node was at fault.

**Fix.** Such an item is passed on as it is. **Test:** `ForgerTest`.
