# 545. What was run after the collapse was mended

These runs have the changes of [540](540-the-pledges-stopped-honest-nodes.md) to [543](543-a-slow-nodes-members.md) together, unless they say otherwise.
The three changes of [541](541-copies-in-a-backlog.md), hedging, and the clients' 300 ms were not measured each by itself. `5c388fbc` is the last commit with `SharePacer`.

## 300 simulated nodes

One run each. All but `blip` were shortened, for want of processor time. None gave anything up or broke a promise.

| Workload | As it was run | Client, hosts | Wait, p50 / p99, ms |
|---|---|---|---|
| `peak` | `--time-factor 0.1` | fixed, quiet | 745 / 934 |
| `blip` | whole | fixed, quiet | 2,966 / 9,437 |
| `stall` | a partition of 10 s, in a peak of 26 | fixed, quiet | 5,276 / 14,680 |
| `crashes` | `--time-factor 0.25` | fixed, busy | 10,027 / 22,807 |
| `rolling` | 40 s, with the site and two of the seven waves | library, quiet | 709 / 983 |
| `thin-links`, with 540 alone | `--time-factor 0.15` | library, quiet | 979 / 1,393 |

`spike`, and every other pairing of client and hosts, were not run.

After the `stall`, goodput was 93,000 a second from 3 to 11 s, and 80,000 until the backlog was gone. But the first large receipts came after 4 s, and not 3.

In `crashes` a restart takes its full 11 s, so the faults overlap, and for 12 s more than a third are out. The backlog of 630,000 was gone 16 s after the last fault.
The 99 that returned took up to 40 s to vote again. Meanwhile they asked for 400,000 events a second from peers whose links were full. That is not mended.

## Four real nodes: the aim is missed

    ./commons bench workloads/overload.json --nodes 4 --node-cores 4 --state-gb 0.2     # and crashes.json

At `c7f71378`, alone on 32 cores, in turn, with the fixed client. No answer was wrong. The runner was a bottleneck in every run.

| Run | The cores waited for their host, s | `overload`: given up | p99, s | `crashes`: given up | p99, s | The killed and the paused node served after, s |
|---|---|---|---|---|---|---|
| 1 | 875 | **64,500** | | 0 | 51 | 73, 79 |
| 2 | 538 | 0, but 45 reads | 65 | **379,980** | | 74, 65 |
| 3 | 65 | 0 | 59 | 0 | 18 | 49, 49 |

The aim was nothing given up in three runs of three. These nodes receipted 25,000 to 37,000 a second, so `crashes.json` is itself an overload for them. Both returning nodes always got back.
But in the first two runs the killed node was still behind when the next was paused, so the network had to wait for it. `SharePacer` might have prevented that.
The older code was not run on that machine, so **whether `overload.json` goes worse than before is not known.** Earlier it had given up nothing in three runs of `overload.json` ([795](795-the-benchmarks-up-to-34531005.md#overload)).

One more run had a node killed for 4 s as the burst began, at 0.12 of the rate, with one shared core a node. It gave up nothing. The node voted 22 s after its start, and served after 71, when the backlog had gone.

## `crashes.json` against version 1

    ./commons bench workloads/crashes.json --nodes 4 --node-cores 4 --state-gb 0.2 --time-factor 0.7

Real nodes, alone on 32 cores of a quiet host, three runs each in turn. Neither gave anything up or broke a promise. The runner's retries were late in all six, and far more often with version 1.

| | `b1de3a53` | `fbb58863` |
|---|---|---|
| p50, s | 3.7, 3.9, 4.8 | 1.8, 0.47, 0.50 |
| p99, s | 33.2, 30.4, 35.7 | 24.2, 13.8, 12.6 |
| The killed node served after, s | 37, 34, 38 | 46, 35, 34 |
| The paused one | 45, 46, 49 | 46, 33, 35 |
| The slowed one | 43, 42, 45 | 25, 13, 14 |

So without `SharePacer` members wait less, and the nodes that return get back about as soon.
