# rescue-1: a hoarder counted among its own sponsors, and kept a needed node from following

Found by `FailedSeedsTest`, when the fix of [operate-1](operate-1-emptied-nodes-as-witnesses.md) moved a trace.

**How it showed.** In seed 11078872 a hoarder decided rounds with two honest nodes and signed no block. The third took its chain at an event in several seconds, and the height stood at 12 for over a minute. It is the stall of [403](../decisions/403-hashes-alone-and-three-heuristics-less.md) again.

**The cause.** An event is sponsored at the full pace once more creators need it than can be lying. `MissingEvents` stops noting them at that number, the event's own creator included, and `EventBuffer` left that one out of the count. So the number could not be reached.

**The fix.** The creator counts in both. If it is the honest one among them, the event is an honest one.

**The test.** `FailedSeedsTest.seed11078872...`, unchanged, which failed without the fix at that commit.

**The first case again.** That test is the first case.

**The cost.** One sponsor fewer is enough for the full pace.
