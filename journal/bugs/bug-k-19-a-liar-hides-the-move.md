# k-19: a liar who hid the move from version 1 could have a request paid twice

Found by reading, when [move-2](move-2-new-clients-on-old-nodes.md) was mended.

**How it shows.** One device pays a request after the move, and the ledger marks it. A second device reaches only a liar, who shows version 1's last state. It finds no payment on that statement, and signs version 1's
form, a plain transfer, which the ledger does not hold against the mark.

**Cause.** The search of the statement took an answer of any age, so that a wrong clock locks nobody out.

**Fix.** While the network seems to be in version 1, the search demands a current answer, in both libraries. A liar has none, once the move is 30 s old. A request with an invoice's code keeps its form, since version 1
had no invoices. The other old forms repeat nothing: the ledger pays a month and a run's name once in either form.

**Tests.** `HiddenMoveTest`, and `web/test/old-requests.test.ts`.

**Cost.** In a network of version 1, a device whose clock is over 30 s ahead cannot pay requests from the command. The page warns, and lets the member decide.
