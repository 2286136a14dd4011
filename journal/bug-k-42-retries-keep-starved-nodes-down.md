# k-42: Retries kept starved nodes down long after the load had fallen

**Found by** the benchmarks ([842](842-history-rescue-and-sheets-against-their-aims.md), [885](885-four-nodes-beside-older-versions-and-hiero.md)).

**Causes.** Cold real nodes printed the state of each gateway's connection every 4 s. The replica was not at fault: from the mempool to the answer an action took about a second. Two queues at the door kept themselves up.

1. **Unread requests.** A connection is read in order, and the I/O thread makes the proof for each quick read as it comes to it. Once that thread was 2 s behind, every request came four more times every 2 s, and each copy of a read got its proof.
   4 MB waited in the node and as much in the socket, for 40 s, with the new actions at the back. Reads were meant to give way, but only unsent answers and open reads counted as being behind.
2. **Unsent answers.** Every copy of an action that had been applied meanwhile got a receipt of its own, though the first was still waiting to be sent. They made 14 MB on one connection, and all its reads were refused for the 30 s that those took.
   The comment said that repeats give way too. The code refused only reads.

**Fix** (`Caller`). A gateway's connection is also behind when over a thousand requests in a row, and then half a second more, have waited for nothing but the I/O thread.
While it is behind in either way, repeats are refused as reads are, and that time does not make a repeat overdue.

**Tests.** Two cases of `RetryStormTest`, which has the real door in simulated time. Both were seen to fail without the fix.

**A wrong guess** was that the refusals themselves are the unsent bytes. Each takes about eight.
