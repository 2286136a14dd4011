# user-1: Accepting a cheaper rent for later stopped the collection

**Found by** a model that ran a housing co-op's quarter by the guides.

**How it showed.** A tenant who paid 866.60 accepted 500.00 from mid-May. In April nothing was collected and nothing was said, and older arrears could not be collected either.

**Cause.** One number was both the ceiling of raises and the mandate's amount, and an acceptance set it at once.

| Option | |
|---|---|
| Refuse such a ceiling, as `rent allow` does | Programs that follow the guide would be refused, and the tenant would have to allow raises up to the old rent |
| Have the clients default to the old amount | The same leave to raise, and old programs stay wrong |
| Keep the two apart | **Chosen** |

**Fix,** under the mend `CHEAPER_RENT_LOWERS_MANDATE`. The rent's ceiling is what the tenant signed. A mandate that was running keeps as much of its amount as the unpaid months need, and never gets more
than it had. One that was cancelled or held is not revived. A mandate that version 4 has lowered stays so, since the ledger cannot tell that from the tenant's wish: `rent allow` raises it.

**Tests.** `MendsTest.aCheaperRentForLaterLeavesTheRunningOneCollectedAndAllowsNoRaise`, and the two after it. The `RentModel` had followed the bug.
