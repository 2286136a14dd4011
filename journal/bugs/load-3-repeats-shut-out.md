# load-3: one co-op's flood shut out members whose first node was down

Found by a review.

**How it showed.** Such a member came only as a repeat, and every repeat was refused for as long as the flood went on.

**Cause.** As in door-8; and at the door all hubs' repeats together had a thirty-third of the turns against anybody's first copies.

**Fix.** The member's next copy is now a first copy (door-8), which no flood of another co-op's can have refused. At the door, repeats give way only within their co-op's share.

A client that goes on calling every later copy a repeat was still shut out after this. That was known-4, which ended the refusal of all repeats.

**Test.** `OneCoopsFloodTest.theirNextFirstCopyIsAlwaysTaken`, with the real backlog; `OverloadStarvationTest.aMemberWhoseFirstNodeIsDownGetsIntoTheQueue` and `soDoesOneWhoseFirstNodeSwallowsIt`.

**Cost.** A member whose first node hangs, and does not fail, waits up to 30 s longer than others.
