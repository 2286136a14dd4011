# On a date, together, and held

Approved wages did not move on the first of the month, a trade between two co-ops left one side paid, and there was no deposit. This entry was written afterwards
from the code, by somebody who had not designed it. The author's own figures are lost, and the options that lost were argued, not built.

## The design

A *schedule* is a pay run that the ledger keeps, with a first and a last day, and for up to 64 rows a payer and perhaps a hold for each. Five operations propose, approve, cancel, send and pay out.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who sends it | Anybody, and in practice the mirror | A timer in the ledger | The first of the month would be one block's work, outside every quota and every ration of reads. Sending is an action, with a receipt |
| Where the rows are | In each payer's tree, in pieces of up to 8 kB | Only their hash, as for an approved run | A sender then needs no file, and a second payer reads what it approves |
| What an approval is | The mandate for a run, for the schedule's id | A list of signatures in the schedule | A treasury's quorum, cancellation by one officer, and what an election ends all apply unchanged |
| What stops a second payment | Each payer's record of that run's name | A record of its own | A name is paid once among runs and schedules alike, and the mirror needs no memory |
| Does approving reserve credits | No | Holding them from approval on | January's approval would freeze February's wages. Whoever wants that holds the row |
| Do a swap's incoming rows count | No | Netting | No row then depends on the order of the others |
| Long lists | One payer, 256 rows at a time | All or nothing at any length | One action's work is bounded, and so is the share of a block that it takes |
| Held credits | An entry in each party's tree, in nobody's balance | An account for each hold, or a held part of the balance | An account's record keeps its format for older libraries, and a plain transfer reads nothing more |
| Days | UTC | Anywhere on earth, as for rents | Early is the harm here, and one day serves all payers |
| A repeat of a payout | It names all that is held so far | An id | Two devices, or two mirrors, move it once |

Operations carry the whole schedule, so that what they touch follows from their bytes and can be fetched before the block runs. Its `secret` keeps a verdict from confirming a guess at a wage.

[Trying it](v4-trying-schedules.md) has what broke and what held.

## What it costs

These are real, from `npx playwright test books.benchmark.ts --project benchmark`, and each ran once or twice. Four private nodes and the client shared two cores with other work, on a machine whose
load stood between 80 and 150 on 32 cores. The commands had no caches. So compare each with `commons balance`, and not with a quiet machine. The commands stand for the Java library.

| Seconds | 10 rows | 5,000 rows | 5,000 again |
|---|---|---|---|
| `commons balance` | 3.0 | 1.7 | 8.8 |
| `schedule add --share`, for a later day | 8.6 | 8.2 | 14.5 |
| `schedule list`; `schedule cancel` | 5.9; 5.6 | 3.8; 3.3 | 5.6; 9.6 |
| `schedule add --share`, sent at once | 7.5 | 5.7 | 16.5 |
| `statement`; with `--names` | 3.9; 3.9 | 3.5; 4.3 | 8.9; 9.7 |
| `statement --debts` | 4.6 | **42.4** | 7.2 |
| `claim invoice FILE --share` | 6.1 | not reached | 28.7 |
| TypeScript: shares of a sheet | 0.01 | 0.28 | 0.25 |
| TypeScript: propose, approve and send | 3.5 | 2.2 | 3.9 |
| TypeScript: the debts of twice as many lines | 1.1 | **57.1** | 2.1 |
| TypeScript: invoices | 0.7 | not reached | 23.0 |
| The page: the books of twice as many lines | 0.5 | **over 60** | 2.6 |

The worst gap was an entry's read for every row of the account's own runs. Before the last column, the libraries learnt to skip a batch once one of its rows has shown where it begins.
Other lines with a reference still take a read each, which was 6 to 8 ms here.

A later run added the page's sheets and HTTP. It is real, and ran once on three shared cores at a load of 120. The nodes' JSON lists invoices, and no schedules.

| Seconds | 10 rows | 5,000 rows |
|---|---|---|
| `commons balance` | 2.0 | 2.3 |
| The page: a schedule's review; its proposal and approval | 0.3; 2.8 | 0.5; 2.5 |
| The page: the invoices' review; sending them | 0.3; 1.2 | 0.8; 12.5 |
| Those invoices by the command; by TypeScript | 2.5; 0.7 | 9.1; 7.6 |
| HTTP: one page of the invoices | 0.02 | 0.14 |

**A plain transfer costs no more.** It touches no tree of a schedule. `LedgerBenchmark run FOLDER 2000 10 0` with `-Dsteady=true` and 100,000 members ran once for each build, side by side.
The later build has other changes too.

| An action of the everyday mix | 539bf19b3, before schedules | With schedules and books |
|---|---|---|
| Processor time on the writer; in all | 9.5 µs; 24.4 µs | 8.9 µs; 23.9 µs |
| Garbage | 6,908 bytes | 6,794 bytes |
