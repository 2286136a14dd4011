# rescue-10: a lying planner could still have a rescue throw away the text of a post

Found by a tester. It is a twin of [operate-9](operate-9-a-rescued-post-without-its-text.md).

**How it showed.** The plan held the post's certified block, and not the event with its text. All endorsed, since no block was lost, and afterwards no honest node could give the text.

**The cause.** `finish` worked from the plan alone, though the node's own log had that event.

**The fix.** It adds its own events, and stops at the restart that was signed, whatever more they decide.

**The test.** `RescuePlansTest.alsoIfTheLiarPlans`, which fails without the fix.

**The first case again.** On real processes the honest nodes gave the text, with the liar away.

**The cost.** None.
