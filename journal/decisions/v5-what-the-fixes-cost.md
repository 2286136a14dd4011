# What the fixes of version 5 cost

`76a84ced6` and `4d0c6467b` ran in turn, three times each, on a machine of 32 cores (AMD EPYC, no AVX-512) that ran nothing else. All nodes are real, on loopback. Each commit used its own generator.

## The main job

Four nodes of four cores took the mix of `peak.json` at 30,000 actions a second for 30 s, among 500,000 members: `bench --nodes 4 --node-cores 4 --state-gb 0.1 --client library --member-factor 0.25`. Then 300 treasuries paid 200,000 rows
(`bulk-payroll.json`), beside 2,000 actions a second.

| Run | Waited for the host, s | Receipts a second | p50 / p99, ms | A node's µs for each action | Rows a second |
|---|---|---|---|---|---|
| Old 1 | 0.4 | 29,908 | 135 / 287 | 66 | 94,340 |
| New 1 | 10 | 29,921 | 134 / 198 | 64 | 97,656 |
| Old 2 | 1,948 | Ended at 180 s | | | |
| New 2 | 1,320 | 7,805 | 25,428 / 31,982 | 291 | 65,898 |
| Old 3 | 86 | 29,886 | 150 / 330 | 82 | 96,712 |
| New 3 | 0.3 | 29,920 | 134 / 219 | 64 | 95,329 |

**No cost shows, and no gain.** The host starved the second pair, and disturbed the third old run, which leaves one clean old run and two new ones. Every finished run got all its receipts, and broke no promise.
The rate is below the peak, capacity was not measured, and the pay run is a burst of 2 s. In New 2 the generator was 146 ms late, and the report still named no bottleneck.

## The JSON port

`PortBenchmark` with phases of 10 s, at `76a84ced6` and `b79e9237e` in turn. These are payments a second: the median of three runs, and their range. All six passed the check of the balances.

| Phase | Old | New |
|---|---|---|
| One at a time | 8 | 9 |
| 1,000 connections | 636 (547 to 704) | 5,518 (5,252 to 5,571) |
| Batches of 100 | 720 (693 to 761) | 8,161 (7,683 to 8,468) |
| Batches of 1,000, from one account | 879 (877 to 980) | 6,750 (5,938 to 6,920) |
| Batches with sealed references | 129 (127 to 133) | 5,221 (4,689 to 5,380) |

That meets the aim of 2,000, on 32 cores where the earlier figures had eight. Ten seconds show no sustained rate. A cold port's p99 is still about 6 s. A key takes 990 bytes of disk where it took 808, with another mix of payments.

## Costs that were not timed

- In version 5, rows to accounts that have been owed a debt are charged to the ration, so the network pays 24,000 of them a second, and not 250,000. The pay run above has no such rows.
- An outbox reads the statement before it adds to a debt. A statement up to now waits about a second if its last line is in the newest block.
- The port reads all of `port.db` at a start, and sends two actions for each account.
- The block after a stall makes one pass over the accounts.
