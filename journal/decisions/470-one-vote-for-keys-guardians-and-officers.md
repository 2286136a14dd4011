# 470. One kind of vote for keys, guardians and officers

**The problem.** An account had one key. Losing it was final, a thief who had it could rotate it, and a treasury's one key could pay anyone.

## Options

Only the last of each group was built. The others were turned down on paper, for the reasons given, so they have no figures.

| Question | Option | Why not |
|---|---|---|
| How do trustees act? | They sign as the account that they guard | They would use its numbers and allowances, so one of them could leave the owner none |
| | One action with M signatures, collected by passing a link round | No state, but no receipt for an approval, no way to withdraw one, and a second kind of signature check on the path of every action |
| | **Each votes from their own account** | |
| What does a vote hold? | The whole new set of keys and trustees | Up to 500 bytes for each of 15 voters. Recovery must work with no memory left, so that would all be paid in advance |
| | Its hash | The owner could not see what to object to |
| | **A small motion**: 34 bytes are paid in advance for each voter, and only a new board or mandate needs more | |
| When does a motion take effect? | At an action that enacts it | The new phone has no key to sign that with |
| | **When its time has come**: every reader works it out from the record | |
| Who sends the rent? | The ledger, on a schedule | A queue of due times in the state, two million payments at one midnight, and nobody to charge them to |
| | **The payer or the recipient**, who can choose nothing but the day | |

So there are four operations: add a key, vote, recover (a vote that proves a key), and collect. A lock is no state of its own, but follows from the votes.

## What we got wrong

- *One guardian is better than none.* With one, that guardian and the owner are each half of the votes, and either can lock the account for ever. A board now has at least two.
- *A majority of the guardians and the owner decides a contest.* A review found that one spiteful guardian of three then blocks the recovery of a lost phone, whose owner cannot vote. The owner now counts only if one of their keys has voted.
- *A frozen account does nothing.* The same review: an operator could freeze the guardians, and a thief would have the account after the delay. Frozen trustees now vote, from their reserve.
- *Revoking the stolen key stops the thief.* Not one who has added another. The page offers to keep only this device.
- A thief can spend all of an account's allowances, so a key's first halt is free. A thief can also keep taking the account's next number, so the libraries give a halt a number some way ahead, by lot.

## What it costs an ordinary account

Its record is one byte shorter, since three flags share an octet, and a transfer's bytes are the same.
`LedgerBenchmark run FOLDER 4000 30 0`, on two million accounts and two cores of a machine that was busy with other work, three runs in turn:

| | µs to apply an action | Cores | Live heap, MB |
|---|---|---|---|
| before `62c78aee` | 6.09, 5.67, 5.98 | 0.56, 0.51, 0.54 | 516, 515, 518 |
| `62c78aee` | 6.28, 5.77, 6.32 | 0.56, 0.52, 0.58 | 516, 517, 520 |
| before, again, and run second | 6.28, 7.00, 6.27 | 0.56, 0.61, 0.57 | 554, 516, 519 |
| `62c78aee` with one case for a transfer in `LedgerRules.perform` | 6.87, 5.86, 6.51 | 0.60, 0.56, 0.59 | 513, 516, 519 |

The first pairs were all 2 to 6% slower. We suspected a guarded case, which sent every transfer through the switch twice, and took it out. The second pairs differ both ways, so any cost is below this
machine's noise, of about a tenth. That is the ledger alone: a whole node among 300 was not measured, nor the byte that a space's list adds.

Two guardians and a rent are charged 490 bytes, and the founding budgets have about 250 to spare for each member. We left the budgets alone, since they are what the heap holds.
