# 221. What a client can make a node hash, and which actions are braked

**Whole blocks.** An old receipt used to hash its whole block, and now hashes one page (`ReceiptPages`). Three other requests still
opened a whole block, and none needs a signature: a state hash in the middle of a block; an action with a used number, for ten minutes
after a snapshot; and an id that matches an old action's as far as the index looks. The first and the last also put their block into
the cache, and so pushed out the blocks that retries need.

| Option | |
|---|---|
| A limit for each connection | Not built. Connections are free. |
| An `Usher`, as statements have | Not built. Whether a request is costly is known only deep inside the ledger. |
| **The ledger asks a `Toll` before it opens a block, and does not cache it** | The API's toll is one bucket. Blocks of 256 actions are free, so a receipt is never refused. |

`OldBlocksBenchmark` floods one API with such state hashes, in blocks of 12,000, while a client retries recent actions. One run
each, on three cores, with the store in memory and the clients in the same process:

| | Cores | State hashes in 10 s | Retries, p50 / p99 |
|---|---|---|---|
| before | 2.91 | 3,212 | 4.8 / 16.4 ms |
| after | 0.98 | 337 | 3.6 / 13.2 ms |

A first version, written before the pages, rationed old receipts too and kept a second cache for them. It was never committed.

**The brake.** An action was a repeat *or* bulk, and the client's flag won. To ignore the flag of an account with many waiting would
have a pay run's retries carried once for every node asked. So `Manner` is now two facts, and a bulk repeat is both merged and braked.
Nothing changes for an account with 16 or fewer waiting, nor for anybody below 44,000 actions a second and 300 ms of queue. Beyond
that at most 2% of a busy account's retries are refused, as its first tries were already. That was not run at the peak.
