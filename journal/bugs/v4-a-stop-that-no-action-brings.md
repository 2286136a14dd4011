# A rent that a delayed motion had stopped stayed in its landlord's arrears

A recovery holds a tenant's rents, and becoming a treasury ends them. Both take effect by the clock, with no action, and the landlord's
tree heard of it only with the next action that touched the rent. [On real nodes](../decisions/v4-trying-the-book-of-debts.md), `claim list` and the
mirror showed March as owed of two rents that had stopped in February. A landlord may not read the tenant's account, so no client could tell.

| Option | Judgement |
|---|---|
| The landlord's client reads each tenant's card | 500 more reads for a list, and a card names no mandate |
| Each block writes down the motions that are due, from a queue | Old programs would be right too. But the queue needs a tree, and every member may read a co-op's. Thousands can fall due in one block, so it needs a cap, and then it lags |
| Each block looks at a few hundred accounts in turn | Hours for one round of ten million, by calculation |
| A field in sort 2 | Version 3's libraries decode it strictly, and `mandate collect` must keep working |
| **A sort of its own in the landlord's tree: when, and whether it ends or holds** | Chosen. It is written with the motion's delay, and goes with it. The time is in running time, so a stall changes no entry |

Three places start or stop a delay: a vote, a change in a guardian's keys (`Wards`), and the upgrade, which finds the pending ones in its pass.
The second is easy to miss, so each has a test, and `HostileActionsTest` demands the exact entries after its random actions.
A halt has no ration of touches and must have none. It can only take back entries whose writing was counted.

Both libraries now use one function for the tenant's and the landlord's side. The mirror notices changes by a hash of the account, which
no such motion alters, so that hash now includes the time of the next stop until it is past.

The test that was expected to fail asked that sort 2 be empty, which only the queue could give. It now reads both sorts, as the protocol
tells a client to, and `DuesTest` and `dues.test.ts` hold the libraries to the months.

**What is left:** version 3's programs, and the JSON list `tenants`, show sort 2 as of the tenant's last action.
