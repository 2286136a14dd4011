# Records in a space

## The problem

A co-op's own program had only posts. Two bookings of one slot both got "done", and reading a calendar took 502 reads and 5.3 s. The options below were reasoned, and only the chosen ones built.

| Question | Chosen | Against the others |
|---|---|---|
| Where? | A sort in the space's tree, which is balanced whatever the keys are, and proves ranges and absence already | Hashed keys have no ranges |
| Versions | One counter for the space | A count for each key comes back after a delete, unless a tombstone stays for ever |
| The payment | No reference | With one, the same credits would pay the rent and show as a booking's price |
| Prices | The record shows what was paid, and for how many puts | A price list in the ledger is the start of a virtual machine. So a member can squat on a slot until a moderator's program deletes it, as the example's `tidy` does |
| Expiry | It counts as absent at once, and is deleted later | A sweep by time stalls a block. An index by expiry makes an action touch places that its bytes do not name, so that the applier waits for the disk |
| Who deletes the expired? | Each put, among the first four of its folder; or anybody in the space | The four *after* its key, as for claims, finds nothing in a calendar, where the old lie before |
| Closed spaces | The posts' key epochs, with the owner and the key in the context | Without those a member could copy another's ciphertext under their own name. Encrypted keys would have no ranges |
| Erasing | Values stay in the history | Detached values, as posts have, would make the state depend on bytes that a node may lack |

The record first had only the payment. Then one payment of 20 with eight puts would have shown as eight paid slots.

A Java outbox remembers a write with a payment for good, like a transfer, since its version can be 0 again after a delete. For a sealed write it goes by the keys and versions, because the ciphertext differs each time.
