# A rent is its landlord's repeating invoice

## The problem

A trial of 876a4b42 as a housing co-op of 500 found that the tenant set the rent, and the co-op could not:

- The register's column of rents was ignored, and each tenant typed in the account, name and amount.
- A raise took 500 cancellations and new mandates, and then `collect --new`, which also accepts any stranger.
- A tenant replaced 600.00 by 6.00, and the landlord's arrears were 0.00. Another cancelled before the collection.
- Half a month could go back to a leaver only as an unrelated payment.

One record, the mandate, was both the debt and the permission to collect it. So whoever could withdraw the permission could end the debt.

## The design

**A `Rent` is the debt, and a mandate only the permission.** The rent is a list of steps: from this day on, so much a month, or nothing.
Its first step is its first unsettled day. A start, an end, a raise, a gap, a new offer and a settled month are all one function, which
maps the amounts over a range of days. A month still gets a claim only when it is touched, so `Debt.Month`, paying ahead, parts and
forgiving did not change. A month's refund is an ordinary refund under the name `Rent (2027-02)`.

**A mandate without a record stands for the rent of its own terms.** That is the whole conversion. The upgrade may not open a tree for each
account, and need not: a stored mandate is a rent with its arrears as it lies, and gets a record when it first has more to say. Version 3's
notes of months without room are read then, and deleted.

**One number says who may end it.** The months before `firmMonths` stay owed whatever becomes of the mandate. On the landlord's terms that
is all of them. For a tenant's own rent it is the months that had begun when the mandate stopped.

| Option | Against it |
|---|---|
| Stored mandates become rents that only notice ends | A donation of 2026 would bind its giver to terms that they never accepted |
| Every mandate gets a record at the upgrade | Two trees for each tenant in one block |
| A grant of the same name accepts the offer, so no new operation | The grant names no amount or days but its own. A landlord could swap the terms just before it, or bind somebody who meant a plain mandate |
| The mandate shows this month's amount, so that old programs list it right | Whoever confirms a held mandate of 600 could then be charged up to a thief's ceiling. It must show the most that can be taken |
| No mandate at all, and a flag in the rent | Locks, recoveries and elections hold mandates. All of that would be needed twice |
| A raise above the ceiling turns into an offer by itself | One verdict for two outcomes. A sheet's rows must say which hold |
| Changes reprice months that are partly paid | A lower price can settle a month out of its order. As it is, a tenant can keep one coming month at the old price by paying a cent of it before the raise |
| An acceptance skips the months that are settled | A tenant would pay ten years ahead at 6.00, and then accept. It is refused instead, and the landlord sees the offer unanswered |
| A link for each tenant, with the terms | A mail merge, and a second copy of the terms to go stale. One link names the landlord and the rent, and the ledger has the rest |

## What went

- `EndedRents`, and three ways to cope without room: adding months up under the oldest, writing notes into sorts 36 and 37, and working out
  the least room for either. The record does all three, and each month keeps its identity.
- In both libraries, a private kind of rent with `hasEnded` and `owedThrough`, and separate code for the tenant's and the landlord's months.
- The quorum's logic in `ClaimRules`, which is now `ChangePlan` and serves both.
- A landlord who cannot dismiss a tenant (k-95).

**The rules still grew,** from 2,355 to 2,720 lines in `rules/payments`, comments and imports included, and `protocol` has 385 more. The accepted tenants and
`--new` stay, since anybody can still set up a mandate, and promise 120 keeps those out of the arrears. Ending a tenant's own rent still
writes its months as claims where there is room, because version 3's programs list only those. `Dues` fell from 460 lines to 334, beside a new `Rents` of 170.

## Wrong guesses

- **A month that rounds to nothing is no debt.** Then it can never be settled, so a rent of 20 credits that ends on the first of a month kept its mandate for ever. A month costs at least 1.
- **An ended rent without room is still a rent.** `DebtModelTest` got *not due* for a month where the same rent with room gives *no such claim* (seeds 14 and 9002548).
  Room must not show in a verdict.
- **The mirror can read each tenant's claims by itself.** After a collection that was 500 times some twenty reads. With over 16 waiting for one creditor it now reads the whole list once.

## The trial

Four real nodes of `commons up --private --unit EUR --decimals 2`, on four cores of a shared machine, whose clocks then went 31 and 60 days ahead. The rules' author ran it.
A register of 500 with a column of rents was imported, and `members-links.csv` went unchanged to `rent offer`. Three tenants accepted by the command,
496 by the TypeScript library, and one never did. Ten had too little money. One cancelled and set up 6.00, two paid February ahead, and one of those left on
14 February and got half of it back. A raise of 5% from February was refused for all, and held from March.

| After | Months in arrears | EUR |
|---|---|---|
| the acceptances | 499 | 320,868.00 |
| January's collection | 11 | 7,589.40 |
| the refund, in February | 508 | 327,570.16 |
| February's collection, in March | 520 | 351,601.79 |
| March's collection | 33 | 23,147.61 |

Each time four lists agreed row by row: `claim arrears`, the mirror's `arrears`, the tenants' `debts` in the mirror, and one worked out from the sheet alone. So did the
499 balances. Offering, raising or collecting 500 took 4 to 5 s, the JVM's start included. The mirror's catching up took 19 to 58 s, before it merged its reads. A second run with 60 tenants, after that change, agreed too, and there 876a4b42's command still set up and collected a mandate.

## What is left

- A stored mandate binds no more than it did: its tenant can still end it with the running month, and escape a month in its first 26 hours. A co-op must offer its terms, and have them accepted.
- Version 3's programs, and the JSON list `tenants`, show an accepted rent at its ceiling. Their collection of that is refused. The JSON API has no list of rents.
- A thief can accept a rent, as they can an invoice. The recovery holds its collection, but it is owed until 30 days after the owner gives notice, unless its landlord forgives it.
- Officers can have four votes open, so a treasury lowers or ends rents four at a time. Raises and offers need no vote.
- A sheet has one first day for all its rows.
- `DebtModelTest` knows only tenants' own rents. `StatedRentsTest` and the random actions of `HostileActionsTest` cover the others, and were written with the rules.
