# model-1 to 3: Rents without room, and after an upgrade

**Found by** the [model of what people owe](model-1-what-people-owe-each-other.md), under version 3. Each has a seed in `DebtModelTest`. The first two are [mended](bug-k-5-months-of-rent-lapsed.md).

| Id | How it shows | Cause |
|---|---|---|
| model-1 | A tenant's quota is full. This month bounces, the tenant cancels, and the month is no longer owed. | `ClaimBook.keepOwed` writes nothing without room, and the verdict is still *payer short*. |
| model-2 | A rent is held while the quota is full. The landlord cannot forgive a month that was over before then. | `DebtBook.isUnconfirmed` did not read the note of its last month. |
| model-3 | A month is paid and its mandate cancelled under version 2. After the upgrade, a sealed transfer pays it again. | `Collected.hasBesides` passes over version 2's marks, which name no recipient. |

**model-3's fix.** Such a mark hashes the name with the recipient, so the ledger cannot test a sealed reference against it. Its signer can. The ledger now refuses the transfer unless it lists a mark of zeros, which says that the signer has. Both libraries leave a reference plain if it matches, and list the zeros otherwise. Listing the old mark itself would have told the payee about rents to others.

The first guess was that all of the account's sealed references must be refused for the month. That now happens only to a library of version 2.

Seed 123 was an expected failure, and passes. `OwedOrPaidTest.aSealedPaymentIsDoneOnlyIfItsSignerHasLookedAtVersion2sMarks` is new, and the tester's script passes on four real nodes.
