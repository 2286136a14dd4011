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

`npx playwright test books.benchmark.ts --project benchmark` times each interface.
