# k-71 and others: Thefts, leaks and floods that stay

All were known from earlier reviews and tests. What follows was reasoned, and no fix was run. Only k-78 and k-81 (in `PrivateDoorTest`) have a test that is expected to fail.

| Id | What stays | Why |
|---|---|---|
| k-71 | A third of the nodes can spend from any account, unless `checking = all` | Its one measurement, on [older code](362-the-benchmarks-up-to-b8db2d5.md), did not hold the peak on four cores. Today's would take 3.4 by calculation. No quiet machine was free to measure it |
| k-72 | Whoever serves the page can sign as the member | No fix is possible in the page, since that host would serve the fix too |
| k-77 | A past roster's keys can certify a false history | No fix is possible for a client that knows only the genesis |
| k-78 | Recruits spend their co-op's allowances | The ledger cannot tell a recruit from a member. [load-15](load-15-a-steward-spends-the-coops-budget.md) has what was tried |
| k-81 | A stolen key reads until its removal is due | If a key that is being removed could not read, a thief who moves to remove the owner's would hide that vote from her. Showing it only the votes is possible, and was not built. A node that lags cannot know of a later block |
| k-82 | Without TLS an eavesdropper reads along | A browser needs a certificate that a node cannot make for itself. The Java library could pin the node's key, which would be a new feature |
| k-83 | Actions that take no position cost no quota | They leave no trace that nodes could agree on. Each node's door already counts them against the account. Not tried |
| k-87 | A long answer in JSON holds the clients' thread | `Router` would have to build it on a pool, with its memory counted meanwhile. Possible, and not built. By default only operators and trusted readers get blocks, but anyone gets the rosters |
| k-84 to k-86, k-88 to k-92, k-94, k-95 | Floods, small leaks and nuisances | Not tried, for lack of time |

**Who may do what.** `WhoMayActTest` tries 45 kinds of action in nine standings, with model-labelled expectations. They were written before its first run, from the manual, but after a reading of most of the rules, which settled the cells where the manual is silent. It found no hole. Two cells differed, where the ledger is stricter: a voter that has become a treasury can neither vote nor call an election. The manual now says so.

It also shows what a treasury's own key can still do after an election ([k-75](bug-k-74-what-an-old-board-keeps.md)): send and decline invoices, act in spaces, and use any office that the treasury holds as a steward, a guardian or another treasury's officer.
