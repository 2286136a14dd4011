# clients-24: two small answers let a liar spoil what honest nodes gave, in TypeScript

Found by a review.

**How it showed.** One `Retry-After: 999999999` kept an action "Waiting" for ever. A search result of -1 got honest nodes called forgers.

**Cause.** Any pause and any number were taken.

**Fix.** The pause is at most 10 s, as in Java. The numbers are checked inside the try that got them, and Java passes over a negative one.

**Test.** `web/test/odd-answers.test.ts`. The review's own test failed before the fix.

**Cost.** None.
