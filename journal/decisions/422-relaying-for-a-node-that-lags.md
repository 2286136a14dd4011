# 422. Relaying for a node that lags

**The problem.** A node that was catching up refused every read. It forwarded actions, but had their receipts only once its ledger got there, so each of its members waited for their own retry.
It also called itself serving from 32 blocks behind, which is ten seconds among 300.

| Option | |
|---|---|
| Redirect the client | Not built. The workload's client cannot be steered, and a node need have no public address. |
| The node is a client of a peer's API | Not built, for the second reason. |
| A message of the replica's | Not built. The replica would only carry it. |
| **Two more kinds of frame on the peers' link, from API to API** | The peer puts the requests in the lanes that clients' take, so its checks and shares apply unchanged. |

[RECOVERY.md](../../docs/ARCHITECTURE.md#catching-up) has the rules. In the simulated `wake` at 300 nodes, the p99 of the actions due while the fifth catches up was 2.0 to 2.1 s without relaying, and is 0.9 to 1.5 (one seed, with other changes between).

**What it took two readers to see.** A true proof that a number is used must not be passed on, since a liar can give that in place of the receipt. A value must be as new as the node's own ledger, or a liar could
have an honest node show an erased post to a reader who names no position.

**What it changed elsewhere.** The runner took a read at the final position for proof that a node had got there, and reported P2 broken when it then had no state hash. It now asks for the node's status too.
Its "served after" is still the first receipt and fresh read through that node, and so may now be relayed ones.

**Not enough for four nodes at the peak.** A fifth of the link is some 3,000 requests a second, and the busiest of four gets ten times that. Among 300 only the busiest few reach it.
