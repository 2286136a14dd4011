# model-1 to 3: Rents without room, and after an upgrade

**Found by** the [model of what people owe](model-1-what-people-owe-each-other.md), under version 3. Each has a seed in `DebtModelTest`. The first two are [mended](bug-k-5-months-of-rent-lapsed.md).

| Id | How it shows | Cause |
|---|---|---|
| model-1 | A tenant's quota is full. This month bounces, the tenant cancels, and the month is no longer owed. | `ClaimBook.keepOwed` writes nothing without room, and the verdict is still *payer short*. |
| model-2 | A rent is held while the quota is full. The landlord cannot forgive a month that was over before then. | `DebtBook.isUnconfirmed` did not read the note of its last month. |
| model-3 | A month is paid and its mandate cancelled under version 2. After the upgrade, a sealed transfer pays it again. | `Collected.hasBesides` passes over version 2's marks, which name no recipient. |

**model-3 is open,** and its seed is expected to fail. Such a mark hashes the name with the recipient, and a sealed transfer hides the name. So the only fix is to refuse all of that account's sealed references, to anybody, until the month is over. That was not built. By reading, our clients find the rent's name among the last 1,000 lines of the statement and leave it plain, and the ledger then refuses the payment. A forgiven month has no line, though, and on four real nodes `commons pay` did pay one.
