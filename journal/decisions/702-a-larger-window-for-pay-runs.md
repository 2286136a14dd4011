# 702: A larger window for pay runs

`bulk-payroll.json` is to pay its 2 million in 10 s, with the others' p99 under 1.5 s. It last took 14.8 s at 300 simulated nodes.

Two things bound it. The ledger pays at most 250,000 rows a second, so 7.5 s. And a treasury kept a fifteenth of its run in flight once receipts took a second, so the largest needed ten to fifteen round trips.
That window is older than the ledger's own pace ([312](312-many-payments-to-a-signature.md)), which now protects the other members.

Simulated, one seed each: `sim --workload workloads/bulk-payroll.json --client library --time-factor 0.24`, on quiet hosts.

| Nodes | A row, µs | In flight | All paid, s | The median treasury | Others' p50 / p99, ms |
|---|---|---|---|---|---|
| 100 | 3.4 | a tenth, and a fifteenth at 1 s | 11.0 | 6.4 | 594 / 987 |
| 100 | 3.4 | a seventh, and a tenth at 1 s | 10.1 | 6.4 | 659 / 1,073 |
| 300 | 2.6 | **an eighth, and a fifteenth at 2 s** | **9.6** | 5.9 | 569 / 901 |

The second gained little, since receipts do take a second, so it was at a tenth all along. The third ran with a draft of the new release rate, so it does not show the window's gain by itself.
The margin is thin, and no real network has run it. A real row takes 2.4 µs on the applier's thread and 2.5 beside it ([701](701-applying-with-less-work.md)), and 3.3 µs of wall time in all. That is more than the third run charged, so real nodes may well miss the aim.
