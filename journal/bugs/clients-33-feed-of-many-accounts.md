# clients-33: a feed of some hundreds of accounts gave nothing, and no error

Found by a tester.

**How it showed.** With 400 accounts it asked again and again, and each node refused the long address.

**Cause.** A request line holds 4,096 bytes, and no document or check said so.

**Fix.** `feed` throws a `RangeError` at once, and PROTOCOL.md states the limit. The Java library has no feed.

**Test.** `web/test/odd-answers.test.ts`.

**Cost.** None. More accounts need several feeds, or the unfiltered one.
