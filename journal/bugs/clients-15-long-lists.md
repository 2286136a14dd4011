# clients-15: one answer from a lying node crashed the page, or a TypeScript program

Found by a review. Twins: clients-14, clients-16.

**How it showed.** A proof of 8 million empty leaves filled a heap of 1 GB.

**Cause.** No list had a limit, and two bytes become some hundreds.

**Fix.** Every list that is read from an answer before it is proved has a limit: leaves, paths, seats, rulings, rows, trustees, and the bytes of a page of lines. An answer may hold one reply for each request, and three frames for each, apart from changes of roster.

**Test.** `web/test/flood.test.ts`. The crash of a real tab, which needs 5 GB, was not run again. The review's own test failed before the fix.

**Cost.** None.
