# 697: Old ledgers fetched one block a round trip from the only sound one

`LedgersBehindTheirLogsTest.aStaleNodeDoesNotTakeTheirWord` failed once blocks came twice as often. Its nodes caught up at 16 blocks a second, and the network had made 13.

A node asks ahead only up to a height that more peers claim than can be lying, so that junk cannot hold its room. With one sound ledger there is no such height.

| Option | |
|---|---|
| A longer watch in the test | It would hide that a lost ledger takes nearly as long to fetch as it took to make |
| Always ask ahead up to any peer's claim | One liar could keep every node asking |
| **Only while the node's own event log is further ahead than the graph's depth** | The node then knows by itself that there are more blocks |

Before this change, `oldLedgersWaitForOneSoundNode` failed once with "sealed history is lost". Three of its four nodes get old shards back, which is beyond the fault bound, and the audit then withholds a seat.
[700](700-pruning-overtook-the-repair-of-shards.md) has the cause.
