# clients-5: the page said "nothing was done" of a run that was paid

Found by a review. Twins: clients-4, clients-6.

**How it showed.** The answers to a run's batches were lost for a minute.

**Cause.** Every `NoAnswer` was put in those words, and `OutcomeUnknown` is one.

**Fix.** The general complaint no longer says what was done. `OutcomeUnknown` has its own words. A run that stops says that some or all may be paid, and that the same file under the same name is safe. Only the outbox says "Nothing was sent", and only before it has stored the action.

**Test.** `web/browser/treasury.test.ts`. The review's own test failed before the fix.

**Cost.** None.
