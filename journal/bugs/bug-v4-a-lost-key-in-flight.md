# A lost key whose payment was on its way

Found by a model that had not written the port. Each fault needs a `port.db` that is lost or older.

| Fault | Cause | Test in `PortTest`, seen to fail |
|---|---|---|
| **A key paid twice.** Its first action was held up, the repeat was signed anew, and both applied | The statement was searched while that action could still apply | `aKeyThatWasOnItsWayWhenItsWholeFolderWasLostIsNotPaidAgain` |
| **A paid key got 402,** so a till would take cash as well | A deadline that passed during the search was stored as *unsent* | `aStoreThatLacksAPaidKeyDoesNotCallItUnpaidAtTheDeadline` |
| The same, from a copy that had the key's first action, and lacked the one that was signed in its place | Only new keys were looked for on the statement | `anOldStoreDoesNotCallAKeyUnpaidThatWasSignedAnewAndPaid` |

**The first fix was half a fix.** A second file, `port.trace`, told a store that it had lost keys, and until when their actions could apply. A folder that is lost or put back as a whole
has no such witness, and the guide said to wait eleven minutes. No file can do better: a copy of a running mirror's folder is the same as the folder of one that was killed.

**The fix.** Each start takes itself for such a copy. For each key that it pays with, it lets its stored open actions finish, applies one *fence*, and searches the statement only then.
The ledger keeps a key's highest fence, and refuses its payments with lower numbers. So a lost action is either on the statement, or never pays. A fence must be 2^30 above all used numbers,
and the ledger checks that, so a node that shows an old account cannot make it too low. A rescue may undo a fence, so a new history gets a new one. `port.trace` is gone.

| Option | Why not |
|---|---|
| A mark in the book of debts for each key | By calculation 29 MB for one till at 2,000 a second, even if a mark lasts only an action's ten minutes |
| The number from the key's hash | An account keeps few ranges of used numbers |
| Wait out an action's life at every start | It takes ten minutes, or actions so short-lived that none gets through an overload |
| Use up the numbers that the lost actions may have | Thousands of actions at each start |
| A fence that retires all lower numbers | It needs no new record, and was the first choice. But a thief could then void every halt of the owner's, whose only defence is a random gap in the numbers |
| A fence in the action's format, or in the account's record | Programs on version 3's libraries could no longer read a till's transfers, or its account |

**What it costs.**
- One action for each paying account at each start, and about one block's wait for the first payment.
- A mirror that starts in a stall answers 503 where it said *unsent*, since the key may have been paid. The test of definite answers therefore lets the port put up its fence before the nodes fall silent.
- A payment numbered from 2^41 up reads one entry of its account's tree. Others run one more comparison. Other devices count on from the fence, so their numbers take 6 bytes.
- A payment by the command under the same key, on its way just as the mirror starts, is refused as *fenced*.
- The port needs a network of version 4.

**On real processes,** by the fix's author, once: four private nodes, and twenty callers who repeated each key until it had an answer. Five times two nodes were paused and the mirror killed. Its
whole folder was twice put back and twice replaced by an empty one. Each of the 356 keys is on the statement once. 67 got 409 at first, none got 402, and the ledger refused two lost actions as *fenced*.

**What is left.** A key that was answered with 402 leaves no payment to find, so it counts as new once the store is lost.
