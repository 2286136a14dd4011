# clients-76: a rent that ended just after the check could be set up again for a month that was paid

Found by a tester, by reading the fix of clients-67. Twins: clients-50, clients-67.

**How it showed.** `mandate monthly` left out the check for a paid month while a mandate of that name stood, and signed. If that mandate ended before the vote arrived, or the answer was some seconds old, the month was granted again.
The page checked only at the review, however long before "Allow it" that was.

**Cause.** Both relied on something that could change before the vote took its position.

**Fix.** While the mandate stands the command signs nothing: it succeeds by an earlier command's action, or is refused. The page refuses too, and checks again when the member allows it.

**Test.** `RepeatsTest.norIfTheOldOneEndsWhileTheCommandRuns`, and the rent's case in `treasury.test.ts`. `andThoughTheAnswerToTheRepeatWasLostToo` needed the second grant to be sent, so it loses two answers to a cancellation now.
Seen to fail before the fix.

**Cost.** One more read on the page.
