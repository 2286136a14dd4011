# operate-10: a proposal that handed a seat's block key to another was described as no change

Found by a review.

**How it showed.** `commons status` said "The node keeps its key".

**The cause.** `Agenda` compared only the node key.

**The fix.** It compares both, and says in capitals that another key would sign the seat's blocks.

**The test.** `ReplacementWordsTest`.

**The first case again.** That test is the first case.

**The cost.** None.
