# Shared hosts in the simulator

**The problem.** On [300 real nodes](v4-where-the-time-goes.md) receipts stopped for 7 s when 99 were killed, and for 9 s when they started again. `--hosts throttled` gave a p99 of 2.4 s for the real 11.9, since
[falling behind cost nothing there](v4-a-starved-node-is-needed.md). `--hosts shared` is a fourth kind. One run on throttled hosts, old against new, gave the same report but for four new counters.

## The model, and what it was fitted to

The real figures are from the probes of [300 real nodes](v5-where-the-time-goes.md) at `334dfbe71`, on hosts as they came, where neither freeze showed.

| | The model | Real |
|---|---|---|
| A machine | Two nodes on eight cores. Processes share evenly, and niceness counts within each | As they ran |
| The share that a host keeps | 7% at the median, 38% at p90, and always one host with 61% | The two earlier runs: 38 and 46% in the worst tenth, 61% at most |
| A busy machine | Any thread loses up to 40% more, by the square of the load | A saturated replica got about 0.8, 0.6 and 0.4 of a core where the host kept 2, 15 and 35% |
| Processors | Differ by a quarter | The replica's thread: 0.92 to 1.09 of the median, from p10 to p90 |
| The tunnel | One thread for both nodes, 7.5 ms for each MB, and 55 µs a packet | By regression, outside the nodes: 7.4 ms, and 51 µs for each message received, besides half a core. **That it is one thread is a guess** |
| The replica's thread | The real queue of inputs and its shedding. 310 ms a second, and 100 to 200 with 201 up | 308 and 158 |
| Falling behind | 20 µs for a pull, and 10 to serve an event | By regression 35 to 51 for a pull, with what it brings, and 9 |
| | 6 µs to buffer an event, 1 for an awaited parent, 0.02 for a look, 0.4 for a review | **Estimates** from profiles. Such nodes were too few for a fit |
| An action's signature | 6.2 µs with its parsing | 248 ms a second |
| The collector | As before, but longer where the host stalls its threads | About 50 ms, and 200 on starved hosts |
| A restart | 4 s on three threads; then 20 s of compiling, and the state's load, for which the ledger waits | 2.4 to 3.3 cores for 16 s, of which the compilers 0.8 to 1.15 |
| Cold code | Three times as slow at first | **A guess** |

With fewer than 300 nodes each message and event is charged for as many as it stands for. Allowances and the largest event are not scaled, so what depends on those needs 300. Under 41 seats shares have no collectors.

**Not modelled:** the link that two nodes share, since a returning node keeps to its own 22 MB a second of the 50; the signatures of pulled events, apart from the links' thread's usual charge; and the coding of history and the check of
a founding state, which took up to 0.3 core of a real node. The model also missed that [voting only](v5-voting-only.md) at first spread to a third of the real nodes.

## What it shows

`freezes.json` with the replica of `334dfbe71`, whose pacing is that of `76a84ced6`. Simulated figures are of one seed.

| | Seconds under half of the load, at the kill | A round with 201 up, ms | At the restart | p99, s |
|---|---|---|---|---|
| Real, `05bcfe97` | 7 | 413 to 647 | 9 s | 11.9 |
| Real, `334dfbe71`, 15 machines throttled | 6 to 7 | 330 to 500 | No freeze | 7.6 |
| Simulated, 300 nodes | 5 | 250 to 500 | No freeze | Ended before its audit |
| Simulated, 61 nodes, with the kill at the same second | 8 | 250 to 500 | No freeze | 12.4, in a peak of 40 s |
| The same, with the replica of `5d7920c4b` and its lower costs | 1 | 200 to 330 | No freeze | 1.9 |

**The first freeze comes by itself:** the nodes of the worst hosts have left the graph, and need seconds to pull their way back.

**The second does not,** and two real runs at `334dfbe71` did not have it either. With the neighbour's boot and hosts that keep up to 66% it still did not come, in two seeds of 61 nodes. We did not force it, and its cause stays unproved.

**Wrong guesses.** The first form kept 22 ms for each MB, put both nodes on one tunnel, and doubled the ledger's cost. Its tunnels held 14 MB at the restart, which looked like the second freeze. But it could not carry the healthy peak,
and the real machines spend a third of that. For half an hour the model also had a concurrent collector for free (`fe341aa59`), where the real one cost 0.3 to 0.5 core.

**An artefact.** On the worst host a returning node can take over 120 s to fill in its past, and the run then fails P6 although every action has its receipt. That was seen with harsher figures than the ones kept.

## Every scenario, old against new

Simulated: `--nodes 43 --hosts shared --client library --peak-seconds 10 --rate-factor 0.5`. Old is `334dfbe71` with the model. New is `84dd6d61c`, which is also charged less: 0.10 µs for a parent in place of 0.14, and tickets on their own thread, both as measured.
`stall` did not end within 400 s of wall time with the old replica, and neither it nor `payroll` was run with the new. Nothing was given up, and no promise broken.

| Scenario and seed | Old, p50 / p99 in ms | New |
|---|---|---|
| `bulk-payroll`, 1 | 934 / 1,311 | 930 / 1,311 |
| `crashes`, 1 | 1,253 / 3,850 | 958 / 4,129 |
| `crashes`, 2 | 1,491 / 4,293 | 975 / 3,916 |
| `crashes`, 3 | 2,056 / 3,949 | 1,204 / 3,867 |
| `fork-bomb`, 1 | 1,122 / 3,293 | 672 / 2,195 |
| `fork`, 1 | 926 / 3,490 | 659 / 2,245 |
| `full-links`, 1 | 647 / 975 | 631 / 946 |
| `hoard-after-pause`, 1 | 1,696 / 4,522 | 1,778 / 5,505 |
| `hoard-after-pause`, 2 | 1,237 / 4,227 | 1,860 / 3,539 |
| `hoard-after-pause`, 3 | 1,450 / 2,867 | 1,425 / 4,817 |
| `hoard-for-each`, 1 | 1,696 / 5,374 | 1,049 / 3,555 |
| `hoard`, 1 | 1,098 / 3,457 | 1,098 / 2,949 |
| `hot-node`, 1 | 971 / 3,211 | 856 / 1,090 |
| `liars`, 1 | 795 / 2,179 | 774 / 1,958 |
| `lossy`, 1 | 840 / 1,204 | 799 / 1,130 |
| `one-busy-node`, 1 | 754 / 1,040 | 725 / 991 |
| `peak`, 1 | 647 / 975 | 631 / 946 |
| `phones`, 1 | 803 / 3,949 | 786 / 5,407 |
| `phones`, 2 | 782 / 2,720 | 766 / 3,670 |
| `phones`, 3 | 807 / 2,900 | 799 / 4,391 |
| `return`, 1 | 655 / 975 | 631 / 881 |
| `slow-third`, 1 | 1,081 / 1,958 | 1,098 / 1,663 |
| `third-back`, 1 | 967 / 1,589 | 893 / 1,368 |
| `third-down`, 1 | 926 / 1,942 | 901 / 1,253 |
| `timing`, 1 | 1,130 / 1,974 | 1,180 / 1,876 |
| `wake`, 1 | 721 / 1,106 | 709 / 1,065 |
| `weak-uplink`, 1 | 1,032 / 2,441 | 1,012 / 1,466 |
| `withhold`, 1 | 1,319 / 3,736 | 1,130 / 3,047 |

**Two are slower, so that aim is missed.** `phones` has the longer tail in all three seeds. In each, nodes were voting only for about 30 s in all and said `not-ready` 3,000 to 5,600 times, and there were a quarter to two thirds more retries.
That is the likely cause, and was not isolated. `hoard-after-pause` has the longer tail in two seeds of three, which was not traced. `slow-third` and `timing` have a median 2 to 4% longer, in one seed.
