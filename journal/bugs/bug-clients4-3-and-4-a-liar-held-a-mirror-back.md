# clients4-3 and 4: One liar held a mirror back for good

**Found by** a tester of the clients, with a proxy before one real node.

| Id | What happened | Cause | Fix |
|---|---|---|---|
| 3 | A feed that was answered with `Content-Length: x` never went on | The JDK's client throws an unchecked exception for that. The feed turned from a node only for the failures that we had thought of | Whatever fails while a node's feed is read counts against that node |
| 4 | A node that gave one true block for each request kept a co-op's mirror ever further behind | A true answer kept it the favourite | After three short answers in a row another node begins, as with statements |

**Tests.** Two in `FilteredFeedTest`, both seen to fail.
