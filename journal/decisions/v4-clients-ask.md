# The Java library and the command ask what a payment is for

**Problem.** On real nodes of version 3, a tenant paid January's "Garage", 20, and then "Garage February". On 2 February the landlord collected February, and nobody was warned. In the other direction, paying a bounced March was stopped
with "You paid an equal part on 02 Feb", and a link for March's rent with "You have paid the very same already". Officers approved the same wages under "Wages Jan" and "Wages January" without a word.

All came of guessing. `RentByHand` (177 lines, and 201 more in TypeScript) compared amounts, names and a window of seven days, once when the tenant paid and again when the landlord collected. A payment 24 days ahead was outside the window.
Widening it would have flagged last month's rent. The outbox knew a repeat by payee, amount and name, which are the same every month.

## Options

| Option | Outcome |
|---|---|
| A wider window | Rejected on paper: any window of a month or more holds the previous rent |
| Ask only where the amount equals a debt's | It is the old guess. It misses a part, two months at once, and a rent with a fee on top |
| Ask whenever the payee is owed anything, or has a rent with a coming month | **Chosen.** The payer is the only one who knows, and is asked once, when they can still act |
| Count invoices that are not accepted too | Rejected: any payee could stop a till's payments by sending it an invoice |

The cost is a break. A program that pays its landlord for something else must now say `besideRent`, whatever the amount. The error and the flag keep the names that the manual showed.

## What a repeat is

The outbox still files a payment under payee, amount and name, so the files of versions 1 to 3 answer for the new operation, and a command that was interrupted before the upgrade is recognised after it (`Version3NetworksTest`).
Filing by the operation's own bytes looked natural and is wrong: a repeated command reads what the first has paid, and so makes another operation, for the next part or the next month.

`PaymentPlan.mayRepeat` then decides by how much the payer has said.

| The payer named | An earlier payment on the same terms may be this one if |
|---|---|
| A name | it was made after the month that would now be paid had begun. So last month's rent is no alarm, and with two months in arrears a repeated command does not go on to the second |
| A debt (a month, a link) | it named that debt; or it named none, and is younger than the debt |
| The debt and what is paid of it (`--paid`, or all that is left) | it said the same |

`Due.payment` stays a payment by name. Had it become exact, a program that crashes, reads its debts again and repeats a part would have paid a second part.

## What I got wrong first

- **A treasury's late officer.** Version 3 paid equal terms once for ever, so a third officer's approval after the quorum did nothing. Under the new operation it read the new `paid`, and began a vote on the next part. The treasury's last 1,000 lines are now searched, however old,
  and a failure to get it stops the approval. My first version resolved only accepted invoices, so the late officer fell back to the old operation, which had no mark of the first part. `officersPayEachMonthAndPartOnceHoweverTheyAsk` failed on that.
- **Officers who ask in different ways** (by hand, by link, by `claim pay`) made different motions. A command now joins a pending motion on the same terms.
- **A link without a reference and a wrong `--again`** passed as a plain transfer once last week's link no longer counted as a repeat. I found that while porting `SecondDeviceTest`, which now has the case.
- **A program's `PayRequest`** became a dated request in my first outbox. The old manual says that equal terms count as one, so a program may sign its retry with a new time, and would have paid twice. Only a link's own debt is dated.
- **A run with a row for a rent that is paid** was stopped whole, where the ledger only leaves that row out.

## What stays

- Money that was paid under a rent's name before the rent was set up is counted by nobody. `mandate monthly` asks about it (`FirstMonth`), from a week before the first month. That question used to come at the first collection, to the landlord, who could not answer it.
- A landlord is no longer warned of a tenant's payment that a program signed without an outbox, or with `besideRent`, nor of one that a tenant made by hand under version 1.
- A bookkeeper who may not read the treasury is offered nothing.
- Somebody who pays another's invoice cannot read what is paid of it. Without `--paid`, that payment keeps the old operation, which is bounded by the invoice but has no guard for two devices at the same moment. So does one payment for several months.

## Runs

`RunRepeats` finds rows that stand twice, and rows whose payee and amount, and reference if they have one, are among the last 10,000 lines of 25 days. Comparing the runs' roots would be one read, but misses a corrected copy and gives no date.
25 days keeps a monthly payroll quiet, even one that is paid early before a weekend in February. An officer must add `--as-well`. A member who names a new run of their own is only told, since the manual promises that a new name pays, and a weekly script would stop.

## The cases again

One script ran five cases on four real nodes: a month paid ahead under another name, a new link on old terms, the same wages under a second name, a rent that is stopped, and next month's equal rent.
All five went wrong under version 3's release, and none under this one. `NamedPaymentsTest` has each.

## Cost, and what went

A plain transfer from an account without a tree takes the same one read as before, and one more with a tree. A collection no longer reads the landlord's statement at all.
Gone: `RentByHand`, `LooksPaid`, the outbox's cache of lines, the question at a new link on old terms, and `(checked)` for single payments. `web/test/payment-cases.json` holds both libraries to the same offers and the same rows.
