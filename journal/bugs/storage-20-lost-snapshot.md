# storage-20: a node waited for ever for a snapshot that its peers had lost

Found by a review. The peers lost power, and with it the checkpoint that the node was fetching, and they needed that node to go on.

**Cause.** `SnapshotSync` counted a peer as serving the target even if all its snapshots were older, and took only a newer one in its place.

**Fix.** Only peers that have reached the target count, and an older snapshot will do. If all are older than the node's own block, it starts again from its old state after 10 s.

**Test.** `LostSnapshotTest`. Its first case is the review's, and failed before. **Cost.** None.
