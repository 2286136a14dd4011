# k-72 and others: Thefts, leaks and floods that stay

All were known from earlier reviews and tests. What follows was reasoned, and no fix was run. [load-15](load-15-a-steward-spends-the-coops-budget.md) has k-78, and [k-81](bug-k-81-a-leaving-key-read-on.md), [the floods](bug-k-84-floods-that-stay.md) and [k-83, 86, 92 and 95](bug-k-86-crowded-blocks-and-small-leaks.md) have their own entries.

| Id | What stays | Why |
|---|---|---|
| k-72 | Whoever serves the page can sign as the member | No fix is possible in the page, since that host would serve the fix too |
| k-77 | A past roster's keys can certify a false history | No fix is possible for a client that knows only the genesis |
| k-82 | Without TLS an eavesdropper reads along | A browser needs a certificate that a node cannot make for itself. [Reusing a pass](bug-k-82-an-overheard-pass.md) is mended in part |

**Who may do what.** `WhoMayActTest` tries 45 kinds of action in nine standings, with model-labelled expectations. They were written before its first run, from the manual, but after a reading of most of the rules, which settled the cells where the manual is silent. It found no hole. Two cells differed, where the ledger is stricter: a voter that has become a treasury can neither vote nor call an election. The manual now says so.
