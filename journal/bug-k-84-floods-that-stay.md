# k-84, k-85 and k-88 to k-90: Floods that stay

**Found by** earlier reviews and testers. Each was held against today's code, and nothing was built or timed. They cost time, and none gives a wrong answer.

| Id | What stands | Why no small change mends it | Expected to fail |
|---|---|---|---|
| k-84 | A node carries what a peer forwards, also for a key without an account, in up to half of each event | A liar would forward its own members' rivals for one number instead. Each is valid by all that its carrier can know ([door-7](door-7-replayed-batches.md)) | `ReplayedBatchesTest` |
| k-89 | That junk counts against its honest carrier, and liars' own junk slows the rounds | An event does not say who forwarded an item, and a liar could name anybody. [order-15](order-15-well-signed-junk.md) tried tighter rations | The same, for the carrying |
| k-89 | Liars can use up relaying, and a lying archive as much of the ration as an honest one | They ask and send what honest ones do | none |
| k-85 | Callers from over 256 networks push a peer out of its handshake, and slow new devices | Until then a caller is only an address. Sparing the roster's addresses is possible, but not for a peer that calls from another. Both sides call, so a link fails only if both are flooded, or one cannot be called | `MeshTest` |
| k-88 | Pages are fetched for a replay | The ration bounds that by block and by carrier. Leaving out used numbers would not stop rivals for a free one | `TouchRationTest` |
| k-90 | A forgery spoils the joint equation of its batch, and all in it share the time | Only the check tells it. `BatchVerifier` risks no more than it has saved, so the cost stays near that of checking one by one | `PooledSignaturesTest` |

These parts are smaller than they were listed, by reading:

- **An archive's port (k-85)** gives each address 16 answers at once, and has deadlines. Its connections are not counted.
- **Torsion (k-90)** needs the library's second opinion only where a signature is checked alone. Its time is then charged to its sender, and its action to a quota.
- **A transfer against 16 long names (k-90), and many rows (k-87),** are work that a quota pays for. A receipt that a node has dropped is still in the history, by its position.
