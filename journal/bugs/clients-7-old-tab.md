# clients-7: a tab that was left open threw away another key, or mixed two accounts' statements

Found by a review. Twins: clients-1, clients-20.

**How it showed.** "Start again" in an old tab removed a newer key, which had an account. An old tab also wrote its lines into the next account's statement.

**Cause.** All tabs shared one shelf, whichever key they held.

**Fix.** Each key has a shelf of its own, and within it each account. The one shared fact, which key is the browser's, is set only if there is none and removed only if it is this tab's, each in one transaction.

**Test.** `web/browser/tabs.test.ts`. The review's own test failed before the fix.

**Cost.** The names in the browser's storage have changed. A tester found that the new page then forgot the account's number and a waiting payment, so `old-shelf.ts` moves them at the start; the last test of `tabs.test.ts` shows that.
