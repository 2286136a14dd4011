# k-42: Retries keep starved nodes down long after the load has fallen

Open. **Found by** the benchmarks ([842](842-history-rescue-and-sheets-against-their-aims.md), [885](885-four-nodes-beside-older-versions-and-hiero.md)).

**Reproduced,** in one run on real processes. Four cold nodes and the runner shared four busy cores, so that each node had 0.7 of one.
The workload was `overload.json` with 50,000 members, 750 spaces and no old posts: 20 s at 5,000 actions a second, and then 90 s at 500.

| Seconds | Offered | Receipted a second | Median wait |
|---|---|---|---|
| 0 to 20 | 5,007 | 1,626 | 25 s |
| 20 to 50 | 502 | 1,843 | 40 s |
| 50 to 80 | 500 | 809 | 28 s |
| 80 to 110 | 502 | 628 | 21 s |

No action was given up, but 71,621 of 149,374 reads were. The fixed client retried 4.4 million times, and the nodes answered `overloaded` 15 million times.

**What is known of the cause.** It is not the replica: from the mempool to the answer, an action took under 2 s at the median. The wait was before that, at the door or in the runner, which called itself a bottleneck.
By reading, a connection that brings actions has its reads refused while 512 KiB are unsent (`Caller`). The refusals are unsent bytes too, and each brings four more copies, so that state may keep itself up. That guess was not tested, and no fix was tried.

**Test.** None. It has shown only on starved real processes, where a test would be a timed one.
