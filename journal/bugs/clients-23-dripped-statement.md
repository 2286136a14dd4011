# clients-23: a node that gave a statement a line at a time was never left

Found by a review.

**How it showed.** With four honest nodes listed, a statement of 1,000 lines had not come after a minute.

**Cause.** Every page that holds counted as a good answer.

**Fix.** A short page is no lie, so nobody is blamed: after every three pages of under 1,000 lines, both libraries begin at the next node. A node that gives full pages is kept.

**Test.** `HostileNodeTest.aStatementComesThoughTheFirstNodeDripsIt`; `web/test/odd-answers.test.ts`. They count the pages, and do not time them. The review's own test failed before the fix.

**Cost.** A long statement of a quiet account, whose honest pages are short too, is fetched from several of the known nodes, far ones and dead ones included.
