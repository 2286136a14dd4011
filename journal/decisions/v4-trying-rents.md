# Trying rents

No model covered [stated rents](v4-a-rent-is-a-repeating-invoice.md). `RentModel` was written from the members' guide, the protocol and the promises, before
the rules or the older model were read. It keeps an amount for every day, where the ledger keeps steps. `RentLife` gives a tenant and a landlord two rents
and 150 deeds, begins in version 3, and upgrades on the way. It compares whether each deed is done, and the landlord's balance. After the upgrade it also compares both parties' months,
offers and the open refunds. It does not compare which refusal is given.

## What the model found

| Disagreement | Whose fault | Now |
|---|---|---|
| A held rent could not be confirmed, but got *over budget* (seed 87009845) | the rules' | mended, see below |
| A month of a tenant's own rent is fixed as soon as it bounces, so `rent change` and `rent end` pass it over | the guide's, which said so only of a cancelled one | said |
| A mandate from a month that is over is not refused, but begins later | the guide's | said |
| Under an accepted rent, `mandate monthly` is refused if a later month is paid ahead | the guide's. `rent allow` works | said |
| `rent allow` is refused once a stopped rent's last month is settled, though earlier ones are owed | the guide's. They are paid by hand | said |
| A mandate's first month was taken to be the name's first | the model's | mended |

**The bug.** A new mandate is refused if the record under its name has over 12 steps, since it would add more. A confirmation is a grant too. So after
eleven changes and an end by the landlord, a tenant who recovered their account could never confirm that rent. A confirmation that adds no step is now taken.
`StatedRentsTest.aHeldRentCanBeConfirmedHoweverOftenItsLandlordHasChangedIt` failed before. The first 2,700 seeds could not find it, since none came
near 12 steps. The tally of verdicts showed that, and one change in 25 is now a burst of 13.

After the mend, the 10,000 seeds from 87000000 agree. The run before it had stopped at its first disagreement. CI runs 100.

It stands beside `DebtModel`, and does not replace it. It has no invoices, requests, rows, treasuries, full quotas, delayed motions or versions 1 and 2.

## Seed 69000096

It is the [known lost month](v4-one-book-of-debts.md#wrong-guesses). Version 2 forgave October, and then another rent's November while both were open, which dropped
October's mark. Version 3 then took a new mandate from October. Those rules are frozen. `LostRecordsTest` showed that version 4 refuses a payment in that state, and now
shows it for a mandate and an offer too.

## On real processes

Four nodes, the command and the mirror, on a shared machine. Each amount was worked out by hand.

- A network of 876a4b42 with three mandates and 116 in arrears, one month partly paid, listed the same after its upgrade.
- An offer from 16 March over a running rent of 10 made March 11 and kept February's 6. An offer over a held rent left the unconfirmed April unowed.
  Two collections took each month once. The command and the mirror agreed throughout.
- While January and February were both open, paying, collecting in Honolulu and Auckland, and a transfer by name paid each once.
- Six kills of a sheet of 150 or 500 offers left none or all of them, and a repeat left one for each tenant. None fell in the middle.
- A thief's acceptance is held by the recovery, and nothing can be collected. **It stays owed,** as the guide says of any accepted rent, and the owner can only give notice. The guide's advice
  after a theft now says so. `commons account` shows such a mandate by its ceiling.

## JSON

`/tenants` gave 15 for a rent of 12, and lacks one whose collection is stopped. The API's own description said to work out arrears from it, and no path had the terms.
`/rents` and `/rents-owed` now give them, and the description says which goes first. Merging them into `/tenants` would take two proofs in one answer, with two
orders of paging, and was not tried.

## Open

`/tenants` had the mandate's amount, and listed a mandate that a delayed motion had ended. That is [mended](../bugs/bug-v4-tenants-in-json.md).

## The changed tests, read again

| Test | As strict? |
|---|---|
| `OwedOrPaidTest`: a rent held without room | Yes. It counts 25 months where it named the last, and also after the cancellation. `LostRecordsTest` still sees version 3's notes go |
| `OwedOrPaidTest`: dismissing a tenant | Yes, and it also demands that both trees are clean |
| `OwedOrPaidTest`: a delayed motion | For the libraries. It now applies the pending stop itself, so it no longer speaks for the plain list, which JSON serves. The expected failure above does |
| `DebtLists` | Nearly. Where a rent has a record it no longer sees the mandate's amount, and it prices months by the product's `Rent`. `RentLife` compares that amount, and prices days by itself |
| `RandomAccessTest`'s bytes | Yes. The sum must still be equal, and the new records count against the budget too |
