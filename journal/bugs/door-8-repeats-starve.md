# door-8: a swamped node shut out repeats, even from a receipt that exists

Found by a review.

**How it showed.** While a node was swamped, (a) a member whose first node was down was never taken, (b) nor was an action that had been dropped after 30 s, and (c) the repeat of a saved action was told `overloaded`.

**Cause.** The libraries called every copy but the first a repeat, whatever had become of the first. And the node refused repeats before it had looked at them.

**Fix.** Both libraries, and the runner's `library` client, keep one first copy under way: they send another once it has failed, or is 30 s old (`FirstCopy`). The node refuses a repeat only after it has looked for the action's receipt, and for the action among those that wait. After 30 s it answers an action's clients, but keeps the action in its place for as long as they come back within the next 30 s. The runner's `fixed` client is as it was.

**Test.** `OverloadStarvationTest`; in `web/`, "a copy is called a repeat only while another node may be working on the first".

**Cost.** A swamped node hashes and looks up each repeat. An action that waits over 30 s is sent as a first copy again. One that nobody asks for again is held for a minute, and not 30 s.
