# clients-18: a node could write on the member's terminal

Found by a review.

**How it showed.** A problem's detail wiped out "error:" with escape codes, and showed a false balance.

**Cause.** The exception's message carried the node's text as it came.

**Fix.** `LedgerException` and `Setback` replace control characters, line breaks and marks of direction.

**Test.** `FalseNodeTest.aNodeCannotRewriteTheScreen`; `web/test/words.test.ts`. The review's own test failed before the fix.

**Cost.** None.
