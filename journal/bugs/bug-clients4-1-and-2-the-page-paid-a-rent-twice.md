# clients4-1 and 2: In the next month, the page paid twice

**Found by** a tester of the clients, in a browser.

| Id | What happened | Cause | Fix |
|---|---|---|---|
| 1 | A request with a rent's name and amount was paid again at the same link a month later | The page paid it as a collection, which leaves no request's mark. The fix of [page-1](bug-page-1-a-request-named-like-an-invoice.md) had missed that path | It is paid as the request |
| 2 | "Pay it" for an earlier month gave no warning of a payment by hand | Only the review of the present month looked for one, and the page tells its outbox not to | The review of any month asks the library's own check |

**Tests.** `web/browser/next-month.test.ts`. Both were seen to fail.
