# 020. At most once: used numbers as a bounded set of ranges

**The problem.** An action must never apply twice, for ever, with bounded state. A treasury has 10,000 or more actions in
flight, handed to many nodes, so they are ordered in any order; and one that is lost must block nothing.

**The options.** Only the last was built; the others fail a requirement on paper.

| | Why not |
|---|---|
| The next number only | one lost action blocks all behind it |
| Remember ids until they expire | forces an expiry on everything; at the peak, 40,000 ids a second of authenticated state |
| A bitmap below the highest number | at most 8 KB, but one high number, say from a second device, cancels everything in flight |
| **Ranges of used numbers** | about 4 bytes for an account that counts up, whatever it has sent |

**At the bound** (32,768 ranges) there were two choices. Refusing an action that opens another range could lock a
member out of counting on. So the lowest range is dropped, and all numbers up to its end are *retired*. A number stays
usable at least until 32,768 higher ones have overtaken it. Retired is kept apart from used: were the gap simply filled,
the state would prove "used" of a payment that never happened.

An action whose number is not free, whose key is not the account's at that place in the order, or that has expired takes no
position. The number is looked at first, so that an applied action is never reported as expired.

`RulesTest` sends 30,000 actions of one key, none adjacent, each twice, shuffled. `UsedNumbersTest` covers the bound.

**What it costs.** The ranges are part of the account's record, so they are hashed in each block that touches it, and
travel with each proved read of it. A member who leaves gaps on purpose can grow their own record to between 64 KB and
about 450 KB, at one signed action for each range. That attack has not been measured.

It was measured later, and the ranges moved to pages: see [321](321-used-numbers-in-pages.md).
