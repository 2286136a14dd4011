# 321. Used numbers move to pages

**The problem.** An account held up to 32,768 ranges, 260 KB if scattered. Each block that touched it, even to pay it, decoded and hashed all of that.
A treasury in `overload.json` honestly needs some 25,000 ranges, so a small bound will not do.

| | Why not |
|---|---|
| A sliding window, or a small bound | It discards or stalls an overloaded treasury's payments |
| Charge the ranges, and leave them in the record | At a price that lets a small co-op have a busy sender, all budgets together buy some 70 MB, and one block can touch most of it |
| A bitmap | A quarter of the size for a treasury, but an attacker picks the gaps that encode worst, and the cost still grows |
| **Eight ranges in the account, the rest in pages of 512 bytes** | One more array in the state, and a second leaf in the proof that an action is closed |

Only the last was built. The list of pages lies in the account, so it says which page proves a number, and a page need not name its owner. The array has
no way to free a record, so an account keeps its pages; when it needs one, it first merges two whose gaps have been filled.

**Measured.** One ledger in memory; 48 accounts, each with so many scattered numbers, each paying another with a new scattered number in every block; the thread's
processor time to apply and certify, over 200 blocks, by a throwaway program. This is the worst case: nothing is shared within a block.

| Numbers used | b8db2d5: record | µs an action | With pages: record | µs an action |
|---|---|---|---|---|
| none, counting up | 43 B | 1 | 54 B | 2 |
| 1,000 | 9 KB | 67 | 378 B | 12 |
| 30,000 | 212 KB | 1,480 | 2.8 KB | 26 |

So the cost is bounded, but not flat: the list of up to 256 pages is still read and hashed once a block. That is about what 1,000 roles cost, and less than checking the action's signature.
A second level of pages would flatten it, at a third leaf in the proof.

**What changed for honest accounts.** A gap used to outlive 32,768 higher ranges. It now outlives about 32,000 close ones, 12,000 in the smallest co-op, and a quarter as many if they are far apart.
