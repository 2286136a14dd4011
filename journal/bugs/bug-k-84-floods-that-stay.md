# k-84: A liar hands actions straight to other nodes

Open. **Found by** [an hour of attacks](../decisions/390-an-hour-of-attacks.md). It costs time, and gives no wrong answer.

**Cause.** A node carries whatever a peer forwards that is well signed, in up to half of each event ([door-7](door-7-replayed-batches.md)).

**Tried,** in the simulator with four real ledgers: a forwardee drops each item that its own ledger calls closed or over a quota.

| The liar forwards | As it is | With that |
|---|---|---|
| Posts by a key without an account | They are carried | None is carried |
| Batches of 60 payments by a real member, each batch under one new number | Creators are found costly 9 times in 6 s | 9 times |

It was not kept. Every operator has an account, so a liar loses nothing. A forwardee that lags would drop new members' actions, and be blamed for them.

**Not built.** Declining a peer whose forwards came to nothing would let members cut their own honest node off, by sending it rivals. A cap for each peer does not bind 99 liars, and would slow the busiest honest node.

**Tests.** `ReplayedBatchesTest.noHonestNodeCarriesThem` and `norForTheRivalsThatItIsHandedToCarry` are expected to fail.

## The other floods

[k-85](bug-k-85-a-flood-pushed-peers-out.md), [k-88](bug-k-88-pages-fetched-for-junk.md), [k-89](bug-k-89-a-liar-used-up-relaying.md) and [k-90](bug-k-90-a-forgery-charged-its-batch.md) have their own entries. These parts are smaller than they were listed, by reading:

- **Torsion (k-90)** needs the library's second opinion only where a signature is checked alone. Its time is then charged to its sender, and its action to a quota.
- **A transfer against 16 long names (k-90), and many rows (k-87),** are work that a quota pays for. A receipt that a node has dropped is still in the history, by its position.
