# The last benchmarks of versions 1 and 2

These figures stood in the manual until version 4, and no later version has repeated them. Latencies are in milliseconds. Version 1 is
commit `b1de3a53`. Both versions ran with `checking = shared`, which in the simulator is `--set sharesChecking=true`. The default since
version 3, `all`, [takes 0.4 of a core more](../bugs/bug-k-71-a-third-could-spend.md).

## 300 real nodes

With two million members, version 2 had a p50 / p99 of 721 / 1,081 when healthy, 1,393 / 7,274 with crashes, and 766 / 3,949 with
liars ([880](880-three-hundred-real-nodes-after-quick-returns.md)). Its hosts were better than those of version 4's runs. With one real
node of 300, `--private` had no measurable cost.

## Four real nodes

These ran on one machine of 32 cores, without added delays and with the fixed client.

    ./commons bench workloads/NAME.json --nodes 4 --node-cores 4 --state-gb 0.2

The table gives three runs each, made in turn on an AMD EPYC with AVX2. The peak's mix rose in steps of 10,000 a second,
with 16 s at the peak and 7 s at each higher step. Only version 2's first run had the final check, which it passed.

| Code | p50 / p99 at the peak | Highest step with a p99 under 1 s, in thousands |
|---|---|---|
| Version 2, `5994d4f4` | 140 / 344; collapsed; 145 / 578 | 60; 20; 40 (a p99 of 1,004 at 50) |
| Version 1 | 156 / 227; 1,262 / 5,571; 175 / 426 | 40; 30; 40 |
| The paper's algorithm, `091b27b` | 319 / 1,155; 206 / 1,130; 1,180 / 13,238 | 30; 30; 30 |
| Hiero 0.76.1 | 2,275 / 5,744; no report; 1,576 / 2,281 | 20; no report; 30 |
| Hiero, with quicker events | 1,992 / 5,868; no report; 1,776 / 3,488 | 30; no report; 30 |

Version 2 misses the aim of twice version 1's rate, and its p99 at the peak is longer. The machine may have stalled
during the second runs. Hiero's four nodes shared 16 cores, and only checked signatures and ordered. With quicker events
it had 90 / 143 at 20,000 a second, against version 2's 132 / 158.
[The journal](885-four-nodes-beside-older-versions-and-hiero.md) has its settings and the other steps.

- In three cold runs of `steady.json` for 30 s, version 2 had a p50 / p99 of 130 / 283, 126 / 231 and 129 / 233.
  Version 1 had 132 / 549, 128 / 297 and 127 / 317.
- At three times the peak (`overload.json`), goodput fell to 40,000 a second and the p99 reached 46 s, which misses the
  aim of 90% of capacity. `crashes.json` had 178 / 2,458. In one run each, both gave nothing up and kept every promise.
- Beside 8,000 actions a second, 300,000 members voted within two minutes, and the others' p99 rose from 154 to 160
  ([one run](852-an-assembly-and-a-race.md)).

On loopback, the page shows a statement of 1,000 lines in 0.3 s, and the Java library verifies about 900,000 lines a
second (`StatementBenchmark`). The command imports a register of 10,000 members in 12 s, and the page does so in 20 s
(`web/browser/money.benchmark.ts`).

## Simulated

The two rows with throttled hosts, and `blackout.json`, are of version 4.

Real latencies have been longer than simulated ones, and far longer under faults. Each row is one seed at 300 nodes
unless it says otherwise, and most predate the latest changes to event pacing.

    COMMONS_JAVA_OPTIONS=-Xmx30g ./commons sim --scenario NAME --nodes 300 --client library

| Scenario, or `--workload` file | p99 | Aim |
|---|---|---|
| `peak` | 668 | 750 |
| `peak --peak-seconds 8 --hosts throttled` | 1,155 | 1,000 (missed) |
| `third-down`, at 100 nodes | 1,122 | 1,500 |
| `slow-third` | 1,573 | 1,500 (missed) |
| `third-down --peak-seconds 12 --hosts throttled` | 2,605 | 2,400 (missed) |
| `third-down --hosts busy`, where over a third are down or starved | 9,568 | |
| `thin-links.json` | 1,180 | 2,000 |
| `blip.json`, a 5 s partition, with the fixed client | 9,400 | nothing given up (met) |
| `blackout.json`, 35 s without power for a quorum; receipts resume 17 s after it, of which a start takes 11 | 55,837 | nothing given up (met); 10 s (missed) |
| `liars` | 1,819 | 2,000 |
| `fork --peak-seconds 6` | 2,114 | 2,000 (missed) |
| `hoard --peak-seconds 5` | 1,548 | 2,000 |
| `withhold --peak-seconds 5` | 2,556 | 2,000 (missed) |
| `hoard-for-each`, without payload, at 2% of the rate | 8,847 | 5,000 (missed) |
| `triple.json`, 120,000 a second for 8 s | 1,352 | 2,000 |
| `spike.json --hosts busy`, during its 3 s at 120,000 a second | 2,654 | 2,000 (missed) |
| `bulk-payroll.json`, 2 million paid in 9.6 s (real rows cost more) | 901 | 1,500 |

## Lesser figures of version 4 that left the manual with these

The client API made 12.7 kB of garbage for an action with its signature and a read, at 4,400 a second. Executing an action took 11.2 to 12.3 µs
before the vote for version 4. Version 3 replayed 105,000 to 112,000 actions a second on the same three cores.
