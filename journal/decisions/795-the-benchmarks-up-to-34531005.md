# 795. The benchmarks up to `34531005`

This was [docs/BENCHMARKS.md](../../docs/BENCHMARKS.md) until that page was cut down to today's figures. It is kept whole, with the worse runs. Most of its commits are version 1's, or older.

Unless it is marked as simulated, a figure comes from real node processes, driven through their public API, with every answer verified, and the run's record
checked against every promise. Waits are in milliseconds, and **each figure is one run** unless it says otherwise. [WORKLOADS.md](../../lab/WORKLOADS.md) says how to run a workload and read
its report. Earlier results, with the runs that went worse, are in [journal 362](362-the-benchmarks-up-to-b8db2d5.md).

Two faults of the runner touch the figures here. From `24b8204f` until it was mended, a link that `bench` had to make again after a partition or a restart could bypass its delay
([load-5](../bugs/load-5-partitions-leak.md)), so `bench`'s waits under such faults may be too low. And "every promise kept" was said also of runs that gave actions up ([load-4](../bugs/load-4-verdict.md)).

## 300 nodes

Virtual machines at eight sites, with round trips of 20 to 160 ms, 0.1% loss, and packets of up to 60,000 bytes. A node has 4 cores and 200 Mbit/s, clients' traffic included; most share a machine of twice that with one other.
The traffic goes through tunnels that use the nodes' cores. Eight more machines drive 2 million members, and there are 0.1 GB of posts.

    ./commons fleet node|drive|merge workloads/NAME.json --nodes 300 --state-gb 0.1 ...

| `peak.json`: 40,000 actions a second | p50 / p99 | Worst co-op's p99 | Reads' p99 | Cores, median and most |
|---|---|---|---|---|
| Version 2 at `5fcd5ecd`, with our client, for 50 s | **1,204 / 1,868** | 3,391 | 446 | 2.52, 3.29 |
| Version 1, with the fixed client, on other and busier hosts | 1,327 / 2,146 | | | 2.19 |

**The aim of 1,000 is missed.** The machines are full, and ledgers lag ([journal 691](691-version-2-on-three-hundred-real-nodes.md)). Every receipt was verified, but neither run's final check finished.

`crashes.json` kills 99 nodes, then pauses 60, then slows 60. **Both versions collapsed in it.** Of 5.6 million actions, version 2 had given up over 840,000 when the run was cut, and version 1 had given up 3.7 million.
Other faults have been run at this size only on older code:

| Workload | Commit | p50 / p99 | Aim for p99 | |
|---|---|---|---|---|
| `liars.json`: 99 liars | `1707b48` | 1,090 / 3,572 | 5,000 | |
| `payroll.json`: 2 million paid, one signature each | `01928fc` | 832 / 1,417 | 2,000 | all paid in 65 s |

**On 100 such machines,** one node each:

| Workload | Commit | p50 / p99 | Worst co-op's p99 | |
|---|---|---|---|---|
| `peak.json` | `d0bac26` | 672 / 926 | 1,409 | `b8db2d5` had 774 / 1,024 and 1,278 on the same machines |
| `bulk-payroll.json`: 2 million paid in batches | `29ceb72b` | 553 / 1,819 | 2,720 | all paid in 14.8 s. The aim for others' p99 is 1,500: **missed** |

## A stall at 300 simulated nodes

    ./commons sim --workload workloads/blip.json --nodes 300

A partition of 5 s at the peak, with six slow nodes and the fixed client. Nothing is given up, and the p99 is 9.4 s. Version 1 gives up 922,986 of the 968,214 actions.
[Journal 545](545-what-was-run-after-the-collapse.md) has the other workloads.

## The highest rate

**Simulated,** 300 nodes, at `13053f70` (the last point just before it): `./commons sim --scenario peak --nodes 300 --rate-factor X --peak-seconds 15`. The knee is at 86,000 a second, where the median node's processor is full.

![Wait against load](../pictures/wait-by-load-300.svg)

With the usual peak of 30 s, 80,000 a second has 1,384 / 1,753. That rests on a corrected size of replies ([journal 413](413-twice-the-peak.md)), and **real machines do not bear it out**:
100 of them, at `29ceb72b`, receipted only about 54,000 of 80,000 a second, with all four cores full. The test network's tunnels took 0.8 of those.
Under the clients' retries that sank to below 30,000, and actions were given up. The run was ended without its checks.

31 nodes on such machines, at `b8db2d5`, with the peak's mix and reads, for 15 to 20 s a step. The busiest node's link fills first, and then everybody's processor.

| Offered a second | 40,000 | 50,000 | 60,000 | 70,000 | 80,000 |
|---|---|---|---|---|---|
| receipted a second | 39,100 | 49,300 | 57,200 | 66,700 | 61,200 |
| p99 | 730 | 770 | 2,800 | 3,700 | 48,000 |

## Overload

The aims are a goodput of 90% of capacity, and a longest wait within 1.5 times that of one first-come queue. **On real nodes they are missed by far.**

    ./commons bench workloads/overload.json --nodes 4 --node-cores 4 --state-gb 0.2 --client fixed|library

| Commit | Client | Receipted a second, in the burst / after it | Longest wait, s | One queue's | Given up |
|---|---|---|---|---|---|
| `b262b773` | fixed | 48,700 / 54,500 | 54.5 | 24 | 0 |
| `b262b773` | library | 44,000 / 51,900 | 60.0 | 26 | 0 |
| `4b1dc088` | library | 35,700 / 44,600 | 76.5 | 34 | 0 |
| `4b1dc088` | library, on a busy host | no report | over 90 | | at least 24,455 |
| `4b1dc088` | fixed | no report | over 90 | | at least 61,457 |
| `821029b4` | fixed | 20,400 / up to 49,000 | over 90 | | 46,641 |
| `9cbb164e` | fixed | 34,300 / 39,400, falling to 21,700 | over 90 | | 44,167 |
| `9cbb164e`, three runs | fixed | 30,200 to 34,200 / 33,500 to 37,500 | over 90 | | 111,263; 171,009; 210,867 |
| with the mends of load-13, 14 and 16, in turn with those | fixed | 31,700 to 40,700 / 38,600 to 42,500 | 62, 77 and 54 | | 0; 0; 0 |
| `c7f71378`, three runs, the first two on a busy host | fixed | 25,000 to 34,300 / 31,900 to 36,900 | over 90, 73 and 62 | | 64,500; 0; 0 |
| `9cbb164e`, three more | fixed | | over 90 | | 327,100; 19,377; 354,493 |
| `73239fa6`, in turn with those | fixed | | p99 49, 64 and 52 | | 0; 0; 0 |

At `9cbb164e` [repeats took the doors' time](../bugs/load-16-repeats-took-the-doors.md). In the last twelve runs the runner still put retries off, and says so. [Journal 492](492-the-loads-a-third-time.md) has the smaller runs.
At `821029b4` the runner [collapsed](../bugs/load-10-the-runner-collapsed.md). A limit of 270 s ended the three runs before that, two of them before their verdicts. The generator was up to 2.8 s late. The later runs are worse, but have a heavier generator and dearer blocks too ([journal 412](412-the-door-and-the-generator.md)).

**Simulated** at 300 nodes, just before `13053f70`, with `--rate-factor 1.4 --time-factor 0.5`, which is twice the capacity for 10 s: goodput was 91% of capacity with the fixed client, and about 90% with the library.
The longest waits were 16.6 and 18.1 s, against 9.5 for one queue (11.3 with the usual wait). Nothing was given up, and the last phase had its usual p99. Runs at full length were ended early.

**Pay runs,** simulated at 300 nodes, one seed: `bulk-payroll.json` paid all in 9.6 s, and others had a p99 of 901. At `13053f70`, `payroll.json` took 53.0 s, with 1,982.

## One node of 300

Node 0 is a real process with the busiest co-op's clients, and the runner [plays the other 299](090-one-real-node-among-played-ones.md). So the node's costs are measured, and most waits modelled.
The runner needs about ten cores of its own.

    ./commons bench workloads/peak.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 2

| Cores for | `797ebef` | `b8db2d5`, on a faster machine, with `--time-factor 0.4 --state-gb 0.05` |
|---|---|---|
| signatures in others' events | 0.86 | 0.60 |
| clients' signatures | 0.28 | 0.20 |
| the replica | 0.48 | 0.35 |
| links, with the events' own signatures | 0.33 | 0.26 |
| applying and hashing | 0.25 | 0.23 |
| the ledger's disk and the event log | 0.24 | 0.18 |
| clients' sockets, reads and receipts | 0.20 | 0.17 |
| collector and compiler | 0.08 | 0.09 |
| **all** | **2.73** | **2.08** |

The first sent 96 Mbit/s to its peers, received 54, and held 4.1 GB. With 50 GB of posts the same run took 2.79 cores (`c58dc78`).
Three runs each, in turn, on another machine: `b8db2d5` took 2.76, 2.61 and 2.67 cores, and `6133bf8` 2.86, 2.59 and 2.67 ([journal 400](400-what-a-node-of-300-costs.md)).

With `--time-factor 0.3 --state-gb 0.2`, three runs each, in turn with the commit before: devices' keys and mandates (`62c78aee`) took 2.67, 2.80 and 2.69 cores against 2.77, 2.77 and 2.74.
Moderated spaces (`1b53f962`) took 3.10, 2.95 and 3.01 against 3.45 (on a busy host), 3.03 and 3.02. Statements' lines came between the two, and cost 12%.

## The ledger alone

`LedgerBenchmark` at the peak, with a heap of 3 GB, on four cores of a crowded machine, one run each. [Journal 641](641-the-state-once-off-the-heap.md) has each cost.

| Members | Opening | Memory, all told | Processor time an action |
|---|---|---|---|
| 0.2 million | 2 s | 3.6 GB | 10 µs |
| 2 million | 4 s | 4.2 GB | 12 µs |
| 10 million | 13 s | 6.4 GB | 15 µs |

At ten million, an everyday action has 1,170 bytes written, of which about 660 are the state's.

Without the disk, the collector and the compiler, an action at the peak takes 8.7 to 10.5 µs among 2 million members, in three runs on a quiet machine. Hashing and misses of the cache need about 2.7.
A block of 4,000 takes 28 to 34 ms, and 2 million wages 6.6 to 7.4 s ([journal 701](701-applying-with-less-work.md)).

## Signatures

    ./commons signatures --time

Real, in one run on a crowded AMD EPYC with AVX-512. The library takes 50 µs for a signature.

| Batch | 4 | 8 | 32 | 128 | 512 | The method's limit, estimated |
|---|---|---|---|---|---|---|
| µs a signature | 53 | 28 | 19 | 12 | 8.6 | 4.7 |
| with a forgery in each batch | 81 | 53 | 47 | 35 | 30 | |
| the library, with the same forgeries | 81 | 78 | 54 | 52 | 48 | |

A certificate of 201 shares takes 1.6 ms, of which the pairing is 1.0.

## Four nodes

    ./commons bench workloads/peak.json --nodes 4 --node-cores 4 --state-gb 2

On one machine, without delays, at `797ebef`, twice: p50 104 and 103, p99 179 and 169. They held 48,000 a second, and not 56,000.

**Under abuse.** `workloads/abuse.json` with `--wan` ([journal 340](340-abusers-beside-the-relay.md)), at `c973279`, three times: every promise was kept, nothing was given up, and nothing honest was refused for a quota.
Of the first eight phases the worst was always the flood of posts, with p99 1,253, 1,368 and 1,245; all others were under 640.
Three more runs at `11ca8db` kept the same, with 774, 1,044 and 868. While a node was wiped the p99 was 2,540, and it served again within 20 s.

**Under faults,** on 8 or 16 cores, with 2 million members and 0.2 GB of posts ([journal 492](492-the-loads-a-third-time.md)). Each kept every promise, and gave nothing up.

| Workload | Nodes | Actions a second | p50 / p99 |
|---|---|---|---|
| `disks.json` | 4 | 8,000 | 153 / 4,555 |
| `abuse.json` | 4 | 8,000 | 238 / 18,219 |
| `split.json`, which has no majority for 40 s | 7 | 8,000 | 606 / 44,565 |
| `crashes.json`, at half its rate | 4 | 20,000 | 146 / 2,179 |

## The long run

    ./commons bench workloads/long-run.json --nodes 7 --member-factor 0.1 --state-gb 0.1 --keep-mb 200

At `73239fa6`, alone on 32 cores: 15 minutes at 20,000 actions a second, with pruning, three archives, one node killed and one wiped. All 18,008,171 actions got their receipts, with a p50 of 162 and a p99 of 2,196.
No answer was wrong, the archives kept up, and they gave 913 old receipts that no node had. **But 103,295 of 18.5 million reads were given up** ([journal 492](492-the-loads-a-third-time.md#the-long-run-on-a-whole-machine)).

## What the mends cost

    ./commons bench workloads/peak.json --nodes 4 --node-cores 4 --state-gb 0.2

Three runs of each commit in turn, alone on a machine: the median, and the range. Nothing was given up.

| Commit | p50, ms | p99, ms | Cores of a node |
|---|---|---|---|
| `a4f28431` | 148.5 (146 to 154) | 231 (223 to 317) | 2.61 (2.55 to 2.94) |
| `821029b4` | 151.6 (152 to 153) | 287 (246 to 301) | 2.81 (2.77 to 2.87) |
| `a4f28431`, measured again | 154 (151 to 160) | 247 (239 to 397) | 2.89 (2.77 to 3.11) |
| `9cbb164e`, in turn with that | 151 (150 to 156) | 277 (229 to 346) | 2.75 (2.66 to 2.98) |
| `a4f28431`, a third time | 159 (155 to 162) | 363 (281 to 660) | 3.15 (2.94 to 3.16) |
| `73239fa6`, in turn with that | 164 (156 to 164) | 340 (260 to 375) | 3.12 (2.89 to 3.23) |

## Devices

`workloads/phones.json` gives every member a device, which opens a TLS connection for nearly every request. One run each; every promise was kept, and nothing was given up.

| | Client | p50 / p99 | |
|---|---|---|---|
| `bench --nodes 4 --node-cores 4 --wan --rate-factor 0.1 --state-gb 0.2`, at `34f43c81` | fixed | 315 / 510 | |
| the same at `9a97791a` | library | 348 / 528 | Before that commit, a [storm of hedges](433-hedges-that-keep-up-a-queue.md) |
| `bench --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 2`, at `34f43c81` | library | 807 / 1,057, modelled | The node used 2.87 cores, sent 135 Mbit/s with its clients' 8, and served one in 261 of the devices' requests |
| the same at `aae12a33` | fixed | 807 / 3,211 | 3.59 cores, and 151 Mbit/s with its clients' 31. **The runner found no socket for 73% of the requests meant for this node,** so the wait is too long and the costs too low |
| `sim --nodes 300 --time-factor 0.3`, at `ffb9be79` | library | 782 / 1,044 | |
| the same with `--time-factor 0.15` | fixed | 799 / 2,998 | The largest co-op's node sends its clients 123 Mbit/s |

In Chromium slowed down four times, with a roster of 300 from a stand-in on loopback (`npm run benchmark` in `web/`, at `9a97791a`), a verified balance showed after 897 ms (766 to 1,043 in five visits), and after 1,254 ms on
the first visit ever. After 50 changes of roster, on a very busy machine, it was 1,084 and 5,995 ms.

## Coming back

Four nodes with `--wan` on one machine, at 40,000 actions a second unless it says otherwise, at `c45f711`. Times count from the start of the process.

| | State | Served after | Held everything after |
|---|---|---|---|
| away for 20 minutes, and 48 million actions (`outage.json`) | 2 GB | 16.4 s | 84 s |
| away for 4 minutes | 44 GB | 16.6 s | 34 s |
| a restart, three times | 50 GB | 6.7 to 8.2 s | |
| an empty disk, at 1,000 a second | 25 GB | 13.4 s | 24 minutes |

Since then a node [votes first](../../docs/ARCHITECTURE.md#catching-up). On two machines, at 30,000 a second, it voted 5.4 s after starting from 30 s away, and 1.7 s after a pause of 15 s ([journal 423](423-starting-and-four-nodes.md)).

## Simulated

These are not real processes. [Real waits have been longer](../../lab/README.md#the-simulator): by a sixth to a half on good machines, and nearly three times at p99 on busy ones.
[Journal 360](360-an-honest-simulator.md) has every scenario at 300 nodes before the common beat, and [scenarios/](../../scenarios) the limits that CI holds.

    COMMONS_JAVA_OPTIONS=-Xmx24g ./commons sim --scenario NAME --nodes 300

One seed each, at 300 nodes, with the fixed client unless it says otherwise. The costs for the graph and the collector have been lowered by a tenth between the columns, and replies' sizes by 45%, as was measured.

| Scenario | p50 / p99 at `c0a0b2c` | at `94685021` | With the library |
|---|---|---|---|
| `peak` | 1,040 / 1,663 | 745 / 963; a second seed 999 | |
| `lossy` | 1,270 / 1,704 | 877 / 1,270 | |
| `third-down` | 1,737 / 3,965 | 1,319 / 3,572 | 1,278 / 1,753 |
| `slow-third` | 1,933 / 2,916 | 1,409 / 2,408 | 1,425 / 2,458, but 1,409 / 2,638 at `aae12a33`: the aim of 2,500 is **missed** |
| `return` | 1,044 / 3,260 | 758 / 2,916 | |
| `liars`, at `29ceb72b` | 1,384 / 3,998 | 1,188 / 4,850; another seed 3,817. At `aae12a33`, three seeds: 4,325, 3,719 and 4,129 | p99 3,080, 2,425 and 2,556: the aim of 2,500 is **missed** |
| `fork` | 1,221 / 5,308 | 745 / 3,703 | |
| `fork-bomb` | 1,028 / 3,785 | 766 / 3,113 | |
| `withhold` | 1,860 / 4,948 | 1,622 / 4,358; two more seeds 4,555 and 4,260 | |
| `crashes`, at `aed9483b` | 1,901 / 7,043 | 1,318 / 3,719 | |
| `weak-uplink`, at `00904490` | never recovered | 2,359 / 6,029 | |
| `hoard` | never recovered | 1,532 / 2,523 | |

At 1,000 nodes, with a peak of 10 s, `peak` has 3,883 / 5,243 (`00904490`): a round takes over a second, since every event has a thousand parents.
