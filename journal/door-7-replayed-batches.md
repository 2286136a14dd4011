# door-7: one node fills every other node's events with the same six posts. Open

Found by a review. `ReplayedBatchesTest` is expected to fail: with one liar of seven, 419 receipts for 2,604 actions, and a p99 of 17 s.

**The cause.** A node carries what peers forward ahead of its own members' actions, up to the whole event, however often it was carried before.
