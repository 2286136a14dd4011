# clients-68: one liar held a search for spaces for minutes

Found by a tester, on real nodes. Twins: clients-23.

**How it showed.** The first node answered each page of `space find` after 4 s, and always had another. No other node was asked.

**Cause.** The limit was for each page, and there may be 100.

**Fix.** In Java a node has 5 s for all its pages. In TypeScript all pages are one try, so the hedge asks another node.

**Test.** `HostileNodeTest.aSearchThatOneNodeDrawsOutGoesToAnother` and its twin in `web/test/odd-answers.test.ts`, which both failed before. The tester's script now holds.

**Cost.** On a slow link the command cannot search a network with so many spaces that its pages, of 32,768 each, take over 5 s.
