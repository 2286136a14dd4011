# Books for an accountant

An auditor had to be made an officer. A dividend of 10,000.00 by hours was worked out elsewhere, and its rounded shares made 9,999.93. Five hundred heating bills were
five hundred commands, and a statement said `17-47,Rent,650.00`, with no name and no month. The options that lost were argued, not built.

## A treasury's readers

| Option | For | Against |
|---|---|---|
| **A mandate** (chosen) | No new operation, tree or vote. The quorum grants it, one officer ends it, an election clears it, and the page and `account` list it as they are | It takes one of 16 places. Older libraries cannot read a treasury that has one |
| A motion that writes to the members' list of readers | One list, of any length | Each entry ends with the key that made it, which means nothing in a treasury. An election would have to walk the list, and officers have no bound on it |

One officer can remove the auditor. That is the safe direction for privacy, and the others see it.

## Shares

Each share is rounded down, and the rest goes to the largest remainders. Ties go by the order of the rows, so that two officers with one sheet approve one run.
Giving the whole rest to one row is simpler, but with 5,000 rows that one could be 50.00 off. `--share` turns a sheet of weights into a sheet of amounts, so
pay runs, approvals, schedules and invoices all have it, and the rules know nothing of it.

## Invoices

A sheet of invoices is a pay run's sheet, sent by the runner that rents had. A column `kind` was proposed, to mix payments, invoices and rents in one file. It was
left out: they need different votes, and one typing error in that column would pay what should be billed.

The client first reads its own invoices. Sending all again would also be safe, but each refusal uses up the quota for failures, and *claim exists* does not say whether the amount is the same.

## Which debt a line paid

| Option | Why not |
|---|---|
| A field in the line | Libraries of version 3 could no longer read a landlord's statement, and they read it before they pay |
| A suffix on the reference, as held rows have | Any payer can write the same text, and the checks for repeats compare references |
| Replaying payments against the debts | It guesses, once anything is forgiven or a rent has changed |
| **Reading each line's entry** (chosen) | It costs a read for each line with a reference, but for the rows of its own runs, so it is an option. The statement's proof does not cover it |

**The limit.** A run's row, an older program's transfer, and one sum for several months give only a reference. The ledger knows which debt they paid, and no outcome says
so: a row has none of its own. Their columns stay empty. The mirror fills `paid_debts` from its feed, and not for the history that it loads.

Two ways to fill those columns for rows were read through later, and neither was built.

| Option | Why not |
|---|---|
| The batch's outcome names each row's debt | Version 3's libraries could not read the receipt of a run that pays a rent, which their manual describes. They also derive each row's outcome, so its leaf cannot change |
| Count back from what an invoice's record says is paid | The record does not say who paid, or since when it exists. An earlier, ordinary row of that name would be taken for a payment of it, and a settled month has no record after 400 days |

Names come from a sheet on the reader's own machine, through the reader of registers. They follow the proved columns, so that `verify` still checks those. It also requires that further
cells close their quotes, or one could hide the rows below it from a spreadsheet.

The timings are [with those of schedules](v4-on-a-date-and-together.md#what-it-costs).
