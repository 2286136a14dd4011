# The page hid what a budget vote changes

**Found by** a tester who acted as an operator. After `roster budget 4 --memory 200MB` the page said "a new budget, of weight 1": the one part that stayed the same.

**Fix.** The page reads the present budget, and names each part that differs, with both values. Until it has that, it names all parts.
The same mistake hid the keys in a vote to admit a node or to replace its keys. Those now have the fingerprint that the command shows.

**Tests.** `proposal-words.test.ts` changes each field of these three proposals, and wants other words for each. It was seen to fail. `page.test.ts` has the tester's case, in a browser.
