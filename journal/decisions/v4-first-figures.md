# The first figures of version 4 on a quiet machine

Real nodes, on an AMD EPYC of 32 cores that ran nothing else, but whose host has other tenants. Old and new ran in turn, three times each,
and each with its own generator and library. Every run kept every promise that `bench` checks, and gave nothing up. The commands are in
[the benchmarks](../../docs/BENCHMARKS.md).

## One node of 300, with ten million members

876a4b42 against 982ddb61, which has the new arithmetic, the client API's redesign and the ledger's first savings. It lacks the later
savings in the replica and the API.

| | 876a4b42 | 982ddb61 |
|---|---|---|
| Cores | 3.39; 3.40; 3.15 | 2.54; 2.42; 2.79 |
| p50, ms | 688; 676; 651 | 639; 651; 766 |
| p99, ms | 1,417; 1,270; 1,253 | 1,245; 1,401; 1,729 |
| Seconds that the machine waited for its host | 8; 2; 3 | 2; 2; 274 |
| Seconds in which a thread of the generator had no rest | not reported | 8; 5; 23 |

| Medians, in cores | 876a4b42 | 982ddb61 |
|---|---|---|
| `signatures` and `signature-help` | 1.03 | 0.56 |
| `intake`, where clients' signatures are checked | 0.27 | 0.15 |
| `replica` | 0.35 | 0.34 |
| `applier` | 0.35 | 0.30 |
| `links` | 0.31 | 0.27 |
| The common pool | 0.16 | 0.17 |
| `api-io` | 0.16 | 0.14 |

The ratio is 0.75, against an aim of 0.6. Signatures gave about two thirds of the gain. The rest is spread over a dozen threads, of which
none has more than 0.35, so the remaining half core will not come from one place. The p99 did not improve, and most of it is ordering among
the played peers, whose generator was short of time. Reads' p99 fell from about 290 ms to 22, but the old generator was itself 290 ms late,
so that says nothing about the node.

## Four nodes in an overload

876a4b42 against 320d9514. The old generator was a bottleneck each time, with 3.3 million retries over a second late, so this compares
whole releases and not nodes. The new one never was.

| | 876a4b42 | 320d9514 |
|---|---|---|
| p50 at 8,000 a second, ms | 132; 131; 133 | 139; 139; 138 |
| p50 at 40,000 | 187; 257; 410 | 159; 152; 152 |
| p99 at 40,000 | 942; 959; 1,409 | 245; 229; 241 |
| Goodput at 120,000 | 51,100; 49,612; 49,302 | 54,867; 59,015; 65,203 |
| Goodput in the next 10 s | 49,684; 54,545; 51,352 | 75,716; 79,891; 75,402 |
| p99 of the run, s | 19.9; 19.0; 21.2 | 12.6; 10.9; 10.2 |
| Reads' p99 at 120,000, ms | 23,462; 21,234; 23,331 | 87; 91; 86 |

- **An idle network is 7 ms slower,** probably since clients' signatures gather for up to 5 ms. Runs on a crowded machine had suggested 100 ms.
- **Goodput is lower during the spike than while it drains.** Reads go on at the offered rate and are answered in 90 ms, so they probably take
  the processor that actions lack. That is the first thing to try: the aim of 3.5 s needs about 90,000 actions a second throughout.
- **`intake` still takes 0.6 core,** more than any other thread, though a client's signature should cost 20 µs, or 0.3 core.

Not run on this machine: AVX2, replay, the ladder beside Hiero, one-core nodes, phones, payroll, and the last commit.

## A whole CI beside other work

The first whole run began beside eight other streams of tests, at a load of 340, and was stopped after nine minutes. A run of the Java tests on twelve of
those cores timed out in `RecoveryTest.nothingIsLostWhenEveryDiskIsReplacedInTurn`, the case that [was suspected](../bugs/v4-three-tests-that-failed-once.md).
It was stopped too. Neither says anything about the code.
