# load-13: a node that returns into an overload does not catch up until it ends

Open. A lead from a review, and then seen in `long-run.json` on a starved machine ([491](491-the-loads-run-again.md)).

**How it showed.** The node that had been killed stayed some hundreds of blocks behind for eleven minutes, and served again as the load drained. The runner, which waits 300 s after the last fault, called P6 broken.
No answer was wrong, and the node reached the final position.

**Cause.** In an overload the network goes as fast as its ledgers can apply. A node that is no quicker than the others then gains nothing by replaying. It takes a snapshot only once that skips 2.5 million actions.
Meanwhile it signs no blocks, so the network has one fault less to spare, or must wait for it.

**No fix was built.** The others could leave it time, but then one liar could slow every overload by saying that it is behind. It could take a snapshot sooner, but must then fetch the blocks that it skipped:
in the same run that took a wiped node almost five minutes.

**Test.** `ReturnIntoAnOverloadTest.andIfTheyHaveNone`, expected to fail. Its control, with time to spare, catches up in seven seconds.
