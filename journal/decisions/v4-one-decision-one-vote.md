# One decision takes one vote, and routine ones can be left to a proxy

**Problem.** By calculation, admitting an average co-op to 300 took 402 commands, or 603 with credit, in votes that had to follow each other. A budget took 201.
Proposals lapse after 30 days, so 100 inattentive operators stopped every change.

| At 300 seats, calculated | Before | With lists alone | With proxies too |
|---|---|---|---|
| An admission with its budget and ceiling | 603 commands, in three votes | 201, in one | 201 |
| Ten waiting budgets | 2,010 | 201, since `approve` takes several | 3 at the least, and an `enact` each |

## Where the new state lies

| Option | |
|---|---|
| Extend the `Governance` record | It was the first plan. But the libraries of version 3 read that record to learn the unit, and refuse an unknown byte. One open list would have stopped their payments |
| Move all proposals to a new record | One place, but older pages would say that no vote is open |
| An entry in each co-op's tree | 300 proofs to count one vote |
| **A table of its own, for all that version 3 cannot read** | Chosen. `CouncilState` joins the two, and waiting proposals need no conversion. Older programs miss the lists, and cannot approve them |

## All or nothing

The rules have no rollback: each checks first and changes last. An overlay of the records would have had to cover the trees' caches and the numbering of accounts.
Instead `Prospect` carries the few things that one change can alter for the next: the seats, the co-ops that exist, the supply's room and the archives.
`BundlesTest.partsThatPassAlone…` has six pairs that it must refuse. A list issues credits once, since an action has one line in a statement.
An operator's open lists may take 8 KiB, about what 16 admissions could before.

## Proxies

- **The wait runs from the holder's approval,** and not from the proposal. Otherwise a holder could let a hopeless proposal age, and then cast all its votes at once.
- **It is running time,** so an outage takes none of it. The record keeps running times, and is never converted, since that would copy it at each read.
- **Each seat chooses its own wait,** because only its own vote is at stake.
- **Under a third of the seats count through one holder.** Ceilings create spendable credit, and without that cap one stolen key of a popular holder could vote any. It is applied
  at the count, since the roster can shrink. Three holders of 300 can still decide together, if 198 seats have named them and none objects.
- **Withdrawing is objecting.** A separate operation would have let a seat take its approval back and still be counted by proxy.
- **Votes are derived, and not stored.** So a revocation needs no sweep. Only a holder's approval gets a time.

Nothing enacts a proposal when its proxies fall due. An alert asks any operator to.
