# 094. The ledger on the receipt's path: the store, hot accounts and proofs

The store's own alternatives are in [021](021-the-state-is-dense-arrays.md) and [022](022-checkpoints-and-replay.md). Figures in
µs here are a thread's processor time in a throwaway loop, the best of five passes, on the crowded development machine.

## The store

At 300 nodes a block holds about 11,000 actions, and every receipt waits for all of it to be applied. Updating the accounts'
tree was 35% of the applier's samples.

- A large block's changes now climb the tree in up to 16 branches side by side (`9f1e86b`). That saves no processor time, only waiting.
- A certificate now goes ahead of rounds that are queued to be applied (`5c9ce6b`). It still waits for one that is under way.

## Hot accounts

A pay run has thousands of one treasury's numbers in flight, which arrive out of order, so its record holds thousands of
ranges. The writer decodes a record once a block. The desk decoded it again for *each* arriving action, which in an overloaded
run was 14% of all that the node allocated.

| Ranges in the account | Decoded for each action (before `5c9ce6b`) | Decoded once a block |
|---|---|---|
| 1 | 0.5 | 0.8 |
| 1,000 | 19 | 0.5 |
| 10,000 | 145 | 0.1 |

At 10,000 ranges the look cost more than three signatures. (The last column falls only because the compiler had warmed up.)
Payments *into* a hot account need nothing: they change one decoded record, which is hashed once a block.

## Proofs at the busiest node

It has an eighth of the clients: some 4,400 receipts and as many reads a second.

| | Each | A second |
|---|---|---|
| build every receipt of every block, 40,000 a second | 0.3 to 0.4 | 12 to 14 ms |
| **look at every id (0.02), and build those that are waited for** | | 2 ms |
| an account with its path, among 200,000 | 1.9 | 8 ms |

The rates are those costs multiplied out. A receipt's path is 484 bytes and its certified header 219 or more, sent once a
connection. So proofs are no bottleneck, and nothing was changed; the API's time goes to sockets ([031](031-read-memory-on-the-io-thread.md)).

**What remains.** The receipt of an *old* action is rebuilt from its whole block, and a replay asks for one without
passing a signature check. A node of 300 gets less than one a second. The played nodes' one ledger got all 200, and is now
spared them. A client that sends many could keep a node's intake busy. At four nodes they did: [210](210-an-old-receipt-costs-one-page.md).
