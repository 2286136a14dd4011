# model-1 to 3: Rents without room, and after an upgrade

**Found by** the [model of what people owe](model-1-what-people-owe-each-other.md), under version 3. All three are open, and each has a seed in `DebtModelTest` that is expected to fail.

| Id | How it shows | Cause |
|---|---|---|
| model-1 | A tenant's quota is full. This month bounces, the tenant cancels, and the month is no longer owed. | `ClaimBook.keepOwed` writes nothing without room, and the verdict is still *payer short*. |
| model-2 | A rent is held while the quota is full. The landlord cannot forgive a month that was over before then. | `DebtBook.isUnconfirmed` does not read `HELD_THROUGH`. |
| model-3 | A month is paid and its mandate cancelled under version 2. After the upgrade, a sealed transfer pays it again. | `Collected.hasBesides` passes over version 2's marks, which name no recipient. |
