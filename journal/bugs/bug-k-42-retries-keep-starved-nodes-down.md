# k-42: Retries kept starved nodes down long after the load had fallen

**Found by** the benchmarks ([842](../decisions/842-history-rescue-and-sheets-against-their-aims.md), [885](../decisions/885-four-nodes-beside-older-versions-and-hiero.md)).

**Causes.** Cold real nodes printed the state of each gateway's connection every 4 s. The replica was not at fault: from the mempool to the answer an action took about a second. Two queues at the door kept themselves up.

1. **Unread requests.** A connection is read in order, and the I/O thread makes the proof for each quick read as it comes to it. Once that thread was 2 s behind, every request came four more times every 2 s, and each copy of a read got its proof.
   4 MB waited in the node and as much in the socket, for 40 s, with the new actions at the back. Reads were meant to give way, but only unsent answers and open reads counted as being behind.
2. **Unsent answers.** Every copy of an action that had been applied meanwhile got a receipt of its own, though the first was still waiting to be sent. They made 14 MB on one connection, and all its reads were refused for the 30 s that those took.
   The comment said that repeats give way too. The code refused only reads.

**Fix** (`Caller`). A gateway's connection is also behind when over a thousand requests in a row, and then half a second more, have waited for nothing but the I/O thread.
While it is behind in either way, repeats are refused as reads are, and that time does not make a repeat overdue.

**Tests.** Two cases of `RetryStormTest`, which has the real door in simulated time. Both were seen to fail without the fix.

**On real nodes.** Four cold nodes shared three cores, and the runner had three. The fixed client sent 5,000 actions a second for 15 s, and then 800. One run each, on a machine with other work.

| Median wait of the actions that were due in seconds | 0 to 15 | to 30 | to 45 | to 60 | to 75 | The p99 of all | The reads' p99 |
|---|---|---|---|---|---|---|---|
| Before, s | 11.3 | 20.6 | 12.9 | 2.2 | 0.2 | 23.6 | 28.7 |
| After | 5.5 | 1.5 | 0.5 | 0.4 | 0.3 | 9.6 | 22.2 |

An earlier pair, with a first form of the fix and a simulation on the same cores, had p99s of 35.9 and 10.3 s.

**Cost, and the worse runs.** In an overload a gateway's reads now wait for its actions. In another set-up each node had a core and the runner two, at 8,000 and then 2,000 a second, and clients gave up after 45 s.
Before, 13,370 reads were given up, and the load was not caught up with until second 85. With the first form that was second 60, but 68,972 reads were given up. A second, shorter run gave up 97,028, and 3,707 actions.
There the runner itself had fallen behind with its retries, and left the answers in its sockets for seconds. A client that retries faster than it can read stays slow, whatever the node does, since each copy is owed an answer. `RetryStormTest.andForTenSeconds` models such a gateway at the real door, and is expected to fail.

**k-53 and k-99** were not rerun, since they take 16 to 32 cores. In [824](../decisions/824-what-a-backlog-waits-for.md) the queue also stood at the doors, and most of the intake was for copies of applied actions, which is the second cause here.
In [886](../decisions/886-one-node-of-300-on-a-starved-host.md) the node had cores to spare and the runner called itself a bottleneck, as in the worse runs. Both stay open, and only [k-53](bug-k-53-a-receipt-for-each-copy.md) has a test.

**A wrong guess** was that the refusals themselves are the unsent bytes. Each takes about eight.

**Version 4.** While a gateway has left answers unread for half a second, [a copy of a read is refused](../decisions/v4-the-client-api.md#one-table-and-copies), in eight bytes where its proof takes a thousand.
`andForTenSeconds` had to be rewritten, since no node could pass it: all its reads were the same bytes, it never let the node see that anything was unread, and a refusal took its gateway as long as a proof.
It now has distinct reads, reports what is unread, and counts bytes. Only a value ends a read, where any answer did. Its rates, stall and limit are the same, and it was seen to fail without the fix.
