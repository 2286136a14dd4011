# Claims: invoices, missed rents and refunds

## The problem

January's bounced rent was no longer owed in February. A tenant who had paid half by hand was debited in full. Two people could pay one invoice's link, and a refund was an unrelated transfer.

Two things bound every design. A statement's line follows from an action and its outcome alone, so a payment must name its exact amount. And a plain transfer may read no tree. The options below were reasoned, and only the chosen ones built.

## One record, and no new way to pay

| Question | Chosen | Against the others |
|---|---|---|
| What pays a claim? | Any payment whose reference names it. A flag in the recipient's record says whether its tree need be read | A new kind of payment leaves transfers, rows and treasuries' approvals uncounted, so the invoice is paid again. "Has a tree" is no use as the flag: most members have one |
| An invoice's link | A request's link, with a code in place of its date | A new kind of link needs new ways through the page, the command and the officers' votes. A code that names nothing is refused, so a forgotten invoice is never paid |
| Should every request be paid once in all? | No | A shop's printed code, or "20 each for the trip", is paid by many. Version 1's links would break |
| A rent | One claim for each month | A running balance accrues in one step, but a collection could then not be told from its repeat, and nobody could forgive January |
| When is a month written? | When it bounces, is paid or forgiven in part, is passed over, or its mandate ends | A sweep lands on payday. Writing only bounces loses a month that the landlord forgot |
| No debts from before the grant or the move | `nextMonth` is raised at that moment | A second month in each mandate changes three decoders and the forecasts. A new kind of mandate leaves old programs' rents without arrears |
| How much does a collection take? | Just what is left | Any part would let a landlord search for the tenant's balance, and a repeat would take more |
| Invoices from strangers | A sort of their own, 64 from each sender, on the sender's quota | A cap on all lets spam shut a supplier out |
| Ended invoices | Kept 400 days; each new one drops the old among the next four | For ever is the wall of [650](650-a-tree-for-each-owner.md) again. Not at all lets a repeated command bill twice |

## Wrong guesses

- A part payment was to accept the invoice. But a link can show 5 for an invoice of a million, so no payment accepts anything.
- A landlord could have caught the rent that was paid by hand with an invoice called "Rent", and collected it too. A name that has a rent pays only the rent.
- Months were first written without asking for room. `RandomAccessTest` then found a co-op 78 bytes over its budget. Whole months, oldest first, need no room, so the rest now asks for it. The first mend missed bounces, which only its 2,000 seeds showed.
- A landlord's list is two lists, read at different blocks, and in either order a payment between them gives a wrong answer. Clients read the tenants before and after, and read again for those who differ.

## What it costs

Real: `landlord.benchmark.ts`, four private nodes and the client on four cores of a crowded machine, one run each, in seconds. Every tenth rent bounces. A command takes 2 to 3 s to start there, as `commons balance` shows.

| Members, and tenants | 10, 10 | 10,000, 5,000 | 300,000, 5,000 |
|---|---|---|---|
| `commons balance` | 3.2 | 2.1 | 2.9 |
| Collecting: the command, through the Java outbox | 3.4 | 5.8 | 7.4 |
| The TypeScript outbox | 0.4 | 3.9 | 4.3 |
| The page: its review, and the collecting | 0.3, 1.3 | 1.1, 4.7 | 1.0, 5.1 |
| Arrears: the command, the library, the page | 2.1, 0.1, 0.1 | 3.1, 0.3, 1.1 | 3.1, 0.4, 0.7 |
| The written claims over HTTP | 0.01 | 0.04 | 0.05 |
| An invoice: the command, the library | 2.4, 0.3 | 2.6, 0.3 | 3.1, 0.2 |
| The landlord's export: the command, the library | 2.6, 0.5 | 3.5, 0.5 | 3.4, 0.6 |
| Closing, and admitting, by the command | 2.6, 2.2 | 2.8, 2.5 | 2.6, 2.5 |

The worst gap was the page: 75 s for 5,000 rents, and 11.5 s in Node, with 500 single submissions at once. A browser has six under way, and checked a certificate for every few. Four exchanges of 250 gave the figures above.

The peak's mix pays nothing that shows. Real: `LedgerBenchmark` with 200,000 members, d24ab7ab beside a8f57587, three runs on a crowded machine. Applying took 8.5, 7.5 and 8.9 µs an action before, and 8.3, 7.8 and 8.5 after. No whole network was timed.

## Left

A treasury's payment is known by recipient, amount and reference, so that officers can repeat an approval. So it cannot pay two equal parts of one invoice. An approval that names how much was paid before would mend that.
