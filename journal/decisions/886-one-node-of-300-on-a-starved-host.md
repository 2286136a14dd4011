# 886. One node of 300, on a starved host

We wanted today's cores against version 1's, and the costs of `--private` and of all that came after `03dea6fc`. **The series failed, and gives none of them.** Only the memory is of use.

    ./commons bench workloads/NAME.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 0.2 --time-factor 0.4

Real, on an AMD EPYC of 32 cores with AVX2 only. Version 2 is `d322690d`. As in [796](796-version-2-timed-against-version-1.md), two runs went side by side on 16 cores each, which leaves a runner 12.
`phones.json` and the fourth pair had the library client, and that pair a heap of 3 GB. The figures are of the 48 s at 40,000 a second.

| Stolen by the host, s | Run | Receipted a second | p50 / p99, ms | Cores | Memory, MB | Given up |
|---|---|---|---|---|---|---|
| 1,464 | `peak.json` | 12,300 | 54,788 / ∞ | 1.64 | 4,376 | 335,827 |
| | private | 14,100 | 55,575 / ∞ | 1.67 | 4,331 | 101,852 |
| 95 | Version 1 | 39,400 | 1,294 / 2,769 | 3.02 | 4,210 | 0 |
| | `03dea6fc` | no report | | | | over 222,000 |
| 44 | `phones.json`, open and private | no reports | | | | some in both |
| 135 | `ten-million.json` | 22,500 | 20,447 / 35,652 | 2.22 | **6,582** | 0 |
| | `peak.json` | 36,600 | 3,572 / 6,291 | 2.38 | 4,330 | 0 |
| 164 | `peak.json` | 26,300 | 11,796 / 29,753 | 2.07 | 4,337 | 0 |
| | private | 25,500 | 10,682 / 30,933 | 2.09 | 4,323 | 0 |
| 50 | Version 1 | 29,500 | 5,898 / 19,268 | 2.82 | 4,236 | 0 |
| | `03dea6fc` | no report | | | | over 156,000 |
| 3 | `phones.json`, open and private | no reports | | | | some in both |

A limit of 190 or 200 s ended the runs without reports, and one of 330 s the first pair's final checks. The others skipped theirs. No time was left for a third turn.

**Why.** In no report did the real node fill its four cores, and all six reports of version 2 name the runner as a bottleneck. So the runner, which also plays 299 nodes, seems to have fallen behind, and retries kept it there.

The host does not explain everything. `phones.json` collapsed on a quiet one too. And `03dea6fc` collapsed twice beside a version 1 that gave up nothing, so version 2's runner may need more than version 1's. That was not looked into.

**The wrong guess** was that 12 cores do for a runner, though 796's first pair had failed the same way. Next time give each run the whole machine, and look at one turn before starting the rest.

**Ten million** took 6.6 GB, as [712](712-ten-million-at-the-peak.md) foresaw, where it had taken 7.7. Every action got its receipt, but not at the full rate.
