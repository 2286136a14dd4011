# 312. Many payments to a signature

**The problem.** A pay run cost a signature and 110 bytes a row, and took 65 s for 2 million. Only a file in the treasurer's folder kept
a row from being paid twice ([120](120-a-pay-run-is-a-range-of-numbers.md)), so a second machine paid everybody again.

## The shape

These were chosen by argument, and their rivals were not built.

| Choice | Instead of | Why |
|---|---|---|
| A batch pays all or none | an outcome for each row | A row can fail only for a missing account, which the client rules out first. So the batch's ordinary receipt proves all its rows, and a run is never left with holes. |
| Each payment is a leaf of the block's own tree | a subtree for each batch | Receipts, pages, the index, state hashes and feeds needed no second kind of proof. |
| A payment's id is the hash of payer, name, row, payee and amount | an id under the batch's action | Another machine, which never saw that action, can ask for any row's receipt. The payee sees the run's name. |
| Exactly 256 rows to a batch | any number | Every program makes the same root of one file. A reference of 50 bytes a row would still fit in an action. |
| Runs are an array that forms a digital search tree | a list in the payer's account | The account would grow for ever, and is hashed in every block that pays it. A monthly run weighs 4.5 KB a year. |

A mandate can name a `RunId` as it is. Each balance changes in one place, `PayRuns.credit`, where a chain per account can be added.

## Applying

`LedgerBenchmark pay DIR 120`: 2 million members, 300 runs, 30,720 rows to a block, to the last sync, on four cores of a machine at a load of 30 to 60.
A row takes 5.3 bytes. Each pair is a cold and a warm payout; the two codes took turns.

| | Seconds | Core-seconds |
|---|---|---|
| As first written (7cdb927) | 7.3, 6.4; 6.1, 6.0 | 10.6 to 12.9 |
| Encoding in slices, the two trees side by side, one look-up for a payee (c973279) | 6.0, 5.4; 4.9, 4.6 | 10.3 to 13.1 |

An ordinary action took 7.6 µs there against a payment's 3.1, so the simulator charges 0.4 of one.

## How fast to send

`./commons sim --workload workloads/bulk-payroll.json --nodes 100 --time-factor 0.45`, one seed, before the nodes had a common beat. The p99 is the other members'.

| Batches in flight | All paid, s | p99, ms |
|---|---|---|
| From one; up by one for each receipt within 400 ms of the quickest, else down ("Pay many rows to a signature...", 7cdb927) | 16.5 | 1,171 |
| The same, from and never below a sixteenth of the run | 10.3 | 2,056 |
| The same in quarter steps, within 250 ms | 12.3 | 1,303 |
| A twelfth of the run | 11.9 | 1,090 |
| **A tenth of the run** | 10.3 | 1,352 |

I had expected the adaptive window to win. But 300 of them overshoot together, and then the largest run is cut back with the rest and ends alone.
A tenth and not a twelfth, because a twelfth took 8.4 s in `scenarios/bulk-payroll.txt`, whose limit was 7.9.

## Senders who are not polite

A window in the client protects nobody. Batches that were handed straight to forwardees made blocks of 700,000 positions, and killed three nodes with heaps of
512 MB. And the mempool's cost for a payment comes too late, since 2 million fit into 10 MB, which is in the graph before any ledger lags. So the ledger itself paces them.
Here every treasury sends its whole run at once (`RunPayer.window` returning all batches), at 31 nodes, on the beat:

| The ledger pays | All paid, s | p99, ms |
|---|---|---|
| whatever is ordered | 6.4 | 5,112 |
| 250,000 a second, and 250,000 at once | 8.3 | 2,408 |
| **250,000 a second, and 125,000 at once** | 10.6 | 1,229 |

At 100 nodes that last gives 10.1 s and 1,729 ms; polite senders then get 9.8 s and 954 ms. A plain cap of 262,144 to a block came first ("Bound a block's payments...",
9f3e1cc), and was not simulated. It bounds memory but not the wait, since rounds go on while blocks queue.

The bucket first seemed to make things worse (8,520 ms). The simulator was charging for batches that the ledger had put off.

**Its price.** 250,000 a second is a guess about machines that now stands in the protocol: 2 million rows cannot take under 7.5 s. A batch that is put off is carried again.

**On four real nodes,** once, at 724d227 and a load of about 30, half the members were paid in 5.6 s, and the others had a p99 of 721 ms:
`./commons bench workloads/bulk-payroll.json --nodes 4 --wan --member-factor 0.5 --rate-factor 0.125 --time-factor 0.6 --state-gb 0.02 --node-heap-mb 3000`.
None of this was run at 300 nodes.

## Exactly once

`lab/pay-run`, on four real nodes: 1,000,000 rows to 25,000 members, the command killed twice and finished from another folder, two nodes killed and one paused.
Every balance was exact, and the rows had 1,000,000 different positions. In `lab/outside` every batch races a copy of itself under another number.
