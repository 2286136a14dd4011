# A lost key whose payment was on its way

Found by a model that had not written the port. Both faults need a `port.db` that is lost or older.

| Fault | Cause | Test in `PortTest`, seen to fail |
|---|---|---|
| **A key paid twice.** Its first action was held up, the repeat was signed anew, and both applied | The statement was searched while that action could still apply | `aKeyThatWasOnItsWayWhenTheStoreWasLostIsNotPaidAgain` |
| **A paid key got 402,** so a till would take cash as well | A deadline that passed during the search was stored as *unsent* | `aStoreThatLacksAPaidKeyDoesNotCallItUnpaidAtTheDeadline` |

**The fix.** `port.trace` holds how many writes the store has had, and the last expiry among its open actions. It is synced after each commit, before anything is sent. A store
with fewer writes knows that it has lost keys, and searches only a block that is later than that expiry. Until then new keys get 503. If nothing was open, nothing waits.

A deadline now gives 503, and stores nothing, if it cuts the search short while there is a sign of a loss: the trace, or a payment that the store lacks.

| Option | Why not |
|---|---|
| Wait out an action's life at every start | It needs no second file, and covers a whole folder. But it takes ten minutes, or actions so short-lived that none gets through an overload |
| Sign nothing until a stall is over | It misses a node that holds an action back, and a mirror that restarts in a stall could no longer say no by the deadline |
| Use up the numbers that the lost actions may have | They lie anywhere in a block of a thousand, and each takes an action |

**The limit.** If the whole folder is lost or put back, nothing knows of the action, and the guide says to wait. The trace costs one more sync in each shared commit. The rates were not measured again.
