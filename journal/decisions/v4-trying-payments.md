# Trying requests, invoices, refunds and rows

These had only `DebtModel`, by the author of [the rules](v4-one-book-of-debts.md). `PaymentModel` and `InvoiceModel` were written from the manual, the prose of
`protocol.claim` and the operations' records. Neither the rules nor the older model were read. [Rents](v4-trying-rents.md) have their own.

`PaymentLife` gives three parties 150 steps, begins in version 3, and upgrades on the way. A quarter of its deeds repeat an earlier one, as a stale dialog or a second
device would, and some are first sent late. Time passes to the second at which a link lapses, and years beyond. In half of the lives one party is a treasury.

Each step compares the verdict, the sum in *paid meanwhile*, each skipped row, all three balances, and sorts 32 to 35. Apart from the model's records, no payer may pay
one link twice, unless it falsely says that it has searched for a lost payment.

## Result

After the mend below, the 10,000 seeds from 69124800 agree, in one run of 127 s on four cores (`-Dseeds=10000 -DfirstSeed=69124800`). Seeds below 5,000 were used to write the model.
CI runs 300, and demands that the rare verdicts occur. Those 300 catch each of the eight bugs of `lab/mutants` that were tried: `batch-paid-twice`, `forgotten-request-paid-again`,
`lapsed-link-paid-again`, `lapsed-links-terms-go`, `part-paid-twice`, `row-pays-a-paid-request`, `run-name-not-bound` and `run-paid-in-another-spelling`.

In version 4 it accepts *cannot tell* in two cases, and demands it there: terms whose mark version 3 dropped, and the first refund on record of an invoice that had been over for
400 days before the upgrade. It learns what version 3 dropped by reading the trees once, before the upgrade.

## What the model found

| Disagreement | Whose fault | Now |
|---|---|---|
| A treasury's payment by operation 102 left no record beside a debt of the other kind (seeds 1195, 1725 and 3431) | the rules' | [mended](../bugs/bug-v4-old-terms-paid-another-kind-of-debt.md) |
| Accepting again, or forgiving the same total, is done. A lower total is refused | the manual's, which gave no verdicts for these deeds | said |
| A payment by name covers an accepted invoice and a refund together, but never a refund and an offered invoice | the manual's | said |
| A paid request is told so even if it is too old or too early | the manual's | said |
| A row that pays a claim moves the date of a request's record on | the manual's | said |
| A refund keeps its name taken, though version 3 forgot the invoice | the manual's | said |
| Operation 60 ignores a code's secret, and pays by name | the manual's | said |
| Operation 35 cannot lift a doubt that version 3 left | the model's. `protocol.claim` said so | PROTOCOL.md says so too |
| An invoice that took a forgotten one's name counted as old | the model's | mended |

Where the manual was at fault, the model is not independent: it took the ledger's answer, once that was seen to pay nothing twice.

**The bug.** In seed 3431 a treasury owed a refund of 5, and paid 30 of an unaccepted invoice of 60 with the same name. That left no record, so once the refund was paid, a quorum could
pay the same 30 again in the old form. `InvoicesTest.aPartThatIsPaidBesideARefundIsNotRepeatedInTheOldForm` spent 60 before the mend. The first 1,200 seeds did not find it.

## What it does not cover

It stands beside `DebtModel`, and does not replace it. It has none of these:

- Versions 1 and 2, and a name that is both a rent's and an invoice's.
- Runs of several batches, schedules, encrypted references, credit, fences, and closed, frozen or locked accounts.
- A treasury's runs, bookkeepers, and approvals that wait. Both officers sign at once, and the quorum itself is not checked.
- The limit of 64 unaccepted invoices, due days, sort 38, statements and the clients.
- When a quota is full. While it may be, *over budget* is accepted for a bill, a refund, a request or a batch, and must change nothing. It is accepted for no transfer, and no payment of a claim.
- Which refusal a repeated request gets while something is owed under its name: *already paid*, or *claim exists* (*cannot tell* in version 3). A paid link that has lapsed may also get *request too old*.
