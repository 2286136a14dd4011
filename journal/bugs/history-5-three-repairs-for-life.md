# history-5: after three repairs in a row a node never mended itself again

Found by a review, as a lead, and confirmed by reading.

**How it would show.** A node recovers at its third repair, runs for months, meets one bad checksum, and stays halted until it is restarted.

**Cause.** `Supervisor` tested the count of repairs before it reset it.

**Fix.** `RepairLimit` forgets the count first, if the node has run for ten minutes since. A node that has given up stays halted, as before.

**Test.** `RepairLimitTest`, which was seen to fail with the old order put into the new class. No real node was run for ten minutes.

**Cost.** None.
