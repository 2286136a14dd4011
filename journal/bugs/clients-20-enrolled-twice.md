# clients-20: a code that was enrolled twice caught the page in the first account

Found by a review. Twins: clients-7, clients-32.

**How it showed.** Another co-op enrolled a newcomer's code first. Her page opened that account, with no way to the one that her steward had opened.

**Cause.** The page took the first account with its key, for good.

**Fix.** An account that the page has found by itself is shown with its co-op and a question, until the member has compared its number. There and in Settings, another account with the same key can be opened; each has its own outbox and lines.

**Test.** `web/browser/strangers.test.ts`. The review's own test failed before the fix.

**Cost.** One more tap for a member who is enrolled by a code.
