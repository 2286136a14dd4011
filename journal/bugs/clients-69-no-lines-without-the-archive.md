# clients-69: while the archive was away, a new device showed no payment at all

Found by a tester, on real nodes.

**How it showed.** The nodes had the two newest lines, and only the archive the third. The page showed none, and said that the newest were missing.

**Cause.** It fetched until it had 100 lines, and a failure threw away those that were proved.

**Fix.** It shows those, says from where on they are complete, and "Look further back" reports the rest.

**Test.** `web/test/odd-answers.test.ts`, which failed before. The tester's script now holds.

**Cost.** None.
