# clients-66: "You have been paid" could name too low a sum

Found by a tester, by reading. Twins: clients-59.

**How it showed.** If more lines came between two looks than the page fetches, payments out among the others hid as much of what was paid in.

**Cause.** Of those lines only the sum is known.

**Fix.** The page then says "at least".

**Test.** `web/browser/news.test.ts`, which is the first case. It failed before the fix.

**Cost.** None.
