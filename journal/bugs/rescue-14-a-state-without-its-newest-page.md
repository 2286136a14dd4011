# rescue-14: a node that had a snapshot's state, but not the newest page of posts, could not take part in a rescue

Found by reading.

**How it showed.** Its `rescue plan` ended with "it is still fetching posts that the next block needs", which a stopped node never does. `endorse` and `finish` work the same blocks out, and a rescue needs the endorsement of all who take part. Nothing was lost.

**Cause.** The rescue took a ledger with a state for one that can apply a block. That page comes after the state.

**Fix.** Such a node takes part as one without a current state (`Ledger.canApply`).

**Test.** `RescuePlansTest.aNodeThatLacksTheNewestPageOfPosts...`, which was seen to fail without the fix. It is the first case: the node is needed for the rescue, and for the payment after it.

**Cost.** None.
