# One book of debts

## The problem

All of these were seen at 876a4b42, in plain use, on real nodes or in a browser:

| What happened | Why |
|---|---|
| A treasury paid a settled invoice again as "No. 7 (checked)", just after *already paid* (attack13-1) | A word in the reference made it another name |
| A run's row paid an invoice again after 400 days | The invoice was forgotten |
| A part of an invoice was paid twice from two open dialogs | A payment said only its amount and name |
| A second link for "Eggs, 12" was paid from two devices | The ledger knew only the terms, so clients fell back to a transfer |
| Rent that was paid ahead was collected again | A payment could not name its month |
| A tenant stopped a rent on 9 January, and January was never owed. Another replaced 600.00 by 6.00 | Only months that were over outlived a mandate |

Forgetting was the steady state. By calculation, at 300 named payments for each member and year, an average co-op began to drop marks
after 13 months at two million members, and after 7 at ten million. Nine places then said *cannot tell*.

## The design

**A payment names its debt, and what it takes to be paid of it.** That is a compare-and-set, so only one of two devices can succeed. One
function, `Book.find`, says how any debt stands. The rules and the Java library share it.

**A record goes only when nothing can name it.** Each kind has the cheapest identity that allows this:

| Debt | Its record | Bytes charged |
|---|---|---|
| A link, by its terms and date | goes when the link is 400 days old, and is refused anyway | 24 |
| A month | goes after 400 days. No mandate can owe a month that is over | 40 and its name |
| An invoice or a refund | stays, since any transfer can name it | 40 and its name |
| A request without a date, or a row with a reference | stays, for the same reason | 24 |

Without room, the payment that needs a new record is refused. Transfers and the rent that is due go on.

**What it costs,** by calculation, at ten million members. Each is taken to pay 240 links, two rents, 24 invoices and 12 rows a year,
with names of 8 bytes. A sweep of four neighbours left between 400 and 480 records where 400 were needed, so links count a fifth more.

| | Levels off at | Grows each year by |
|---|---|---|
| Links | 76 GB, or 7.6 kB of each member's own 12 KiB | |
| Months | 13 GB | |
| Invoices | | 12 GB |
| Rows | | 3 GB |
| All 300 as marks that never go | | 72 GB, and 12 more for invoices |

If every payment of the normal load had a name, marks that never go would take 3.3 TB a year. A hostile member holds no more than their quota.

## Other options

| Option | Against it |
|---|---|
| Never forget, with a quota that grows by 400 marks for each member and year | It grows for ever, and needs a second quota. It is as large as the dated records after 13 months |
| Dated invoices too | Older programs and sheets pay them by name alone, so the name must stay taken |
| A rent as a record of its own, apart from its mandate | It is the right shape for a creditor's repeating invoice, and `Debt.Month` will name its months unchanged. Now it would need a tree written for each tenant at the upgrade, and 876a4b42's `Dues` would list nothing |
| The amount that is left, in place of what is paid | A refund can be raised to leave as much as before. What is paid only grows |
| Refuse operations 35 and 60 | Stored outboxes and older programs have them. Once for their terms is a right meaning, and is what their manual promised |
| A field in a run for "I have searched" | Officers approve a run's name and rows, so whoever sends it could set the field alone. The name keeps `(checked)`, which lifts only the doubt about older versions |
| The running month in UTC, or as soon as it has begun anywhere | A tenant who stops on their last evening would owe the next month. As it is, one can escape a month in its first 26 hours, as they could the day before |

## What went

Dropping marks, with its sampling and the writing of both Bloom filters. The lapse and sweep of invoices, and the guesses at whose an old
refund is. The writing of `Collected`, and its limit of 24 rents a month. Twin rents, which the upgrade renames. The second and third
meanings of a mark, which were both *cannot tell*. `(checked)` as a second name. `LostRecords` has all that is left of the past, and only reads it.

The rules did not get shorter. Operations 35 and 60 keep their meaning beside 102, in `OlderForms`, and the conversion is new.

## Wrong guesses

- **Owed months need no room.** At first a rent that ended wrote all of its months, whatever the quota, which deleted the notes and the
  adding up. `RandomAccessTest` then found a co-op 375 bytes over its budget, and a member with 16 bouncing rents could have added 54 kB a
  year. So both came back. What is left is the record of a month that is settled while its payer has no room: at most two for each
  mandate, and a fifth of that mandate's price. Refusing it would stop the rent.
- **A held rent need not keep its running month.** A tenant can hold a rent at will, by adding a key and revoking the first. So it keeps
  that month, unless the rent is so new that it may be a thief's.
- **Every ended invoice must be on a sealed transfer's list.** After 64 from one supplier, no reference to them could ever be sealed. An old
  one now counts only for its own amount.
- **A refund that version 2 deleted matters only to the next refund.** The model found a row that paid it again by name.
- **The upgrade owes nobody anything.** A recovery that had held a rent under version 3, unwritten, left its running month owed once version 4
  wrote it down (seed 9002548). Such a motion now goes by the older rule.
- **Without room, any month that is over can lose its record.** A held rent then looked new, and its running month went (seed 9009730). The newest record stays.
- **Operation 35's flag can mean all that `searched` does.** Older libraries set it by themselves, after a search for version 1's requests. It then paid a
  request again whose mark was dropped (seed 9002307), and a rent that version 1 had collected (9000527). It now lifts only its own doubt.
- **Version 2's marks can say that a rent has begun.** They only leave it open, and a held rent's first month became owed (9007775).
- **Version 2's marks cover every open month.** They keep one, so in the 26 hours with two, an ended rent was paid again by name (11001689, 11006777).
  Version 3 does that too. It is now in doubt until the earlier month is over.
- **Any request with a date can lapse.** The outside checker signs some with the time 1, as a program may, and they were refused as too old. One from
  before the founding is now known by its terms.

## What is left

- A transfer by hand leaves no record, so it does not stop a link. A lapsed link did not stop a row either, until [its terms stayed](../bugs/v4-a-links-terms-stay.md).
- A link counts as paid if a row or an older program has paid its terms since its date. A requester's wrong clock shifts that.
- A mandate that is set up by mistake and stopped at once leaves a month owed, until its payee forgives it. Nobody can collect it.
- After 256 ended claims between two accounts, a reference between them cannot be sealed.
- An older program's requests are kept for ever, so one account can pay 512 in its own share, and more only while its co-op has room.

## Tests

`NamedDebtsTest`, `LostRecordsTest` and `OwedOrPaidTest`. Under version 3's rules seven of them were seen to fail: those for the word,
the row after 400 days, the running month of a stopped and of a held rent, k-17 and model-8. The others sign what that version cannot read.

`DebtModelTest` now has towns of version 4, and towns that are upgraded to it from each older version. It allows *cannot tell* only for what
an older version may have lost. Whoever wrote the rules also extended that model, so it is no independent reading of the manual.

The 200 seeds of an ordinary run found none of the mistakes above that name a seed. Those came from 10,000 lives that span an upgrade, from seed 9000000,
and 10,000 more from 11000000, of which 2 disagreed. They are mended, and no further 10,000 were run after that. In four other ways the model was too strict about which refusal an
older doubt gets. The upgrade's pass over ten million accounts was not timed. A transfer without a reference runs no new code. On four cores of a quiet machine,
`LedgerBenchmark run FOLDER 4030 12 1000` with two million members executed an action of the payout's mix in 8.09, 7.11 and 7.46 µs at 876a4b42, and in 7.49, 8.27 and 7.12 µs at ef52a494,
in turn. So no change shows. The state had no posts, which ends that benchmark's reader at once, so neither had reads beside it.
