# door-20: four strangers could keep a lost node from every guide

A lead from a review, which had only read it.

**How it showed.** A node that knows none of its peers' keys was called by eight strangers that never answered. It hung up on the honest peer that called next. Strangers that call again at once would keep all places.

**Cause.** There were four places for guides, and whoever called first had them.

**Fix.** The node's own calls have four places, callers from a prefix that has had none since the node was lost have four, and all others four. So to keep a caller out takes four new prefixes every five seconds,
and nothing that a caller does keeps out those whom the node calls.

**Test.** `MeshTest.strangersThatNeverAnswerDoNotKeepALostNodeFromItsGuide`, seen to fail first. It was not shown on real processes.

**Cost.** A lost node may hold twelve guides' answers, of 4 MB each, instead of four. What a guide sends in its five seconds is still limited only by the link.
