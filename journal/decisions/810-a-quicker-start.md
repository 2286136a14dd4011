# 810: A quicker start

**The problem.** In `crashes.json` on 300 real nodes a killed node took 15 to 20 s to open ([780](780-three-hundred-real-nodes-again.md)), and each second of that adds about 1.5 to its catching up. The aim was 4 s. **It is missed: opening takes 9 s there.**

Medians of the 99 real restarts in one run each, in seconds:

| | `1879f82b` | `b07b5aaa` |
|---|---|---|
| `fleet node`, before the node's process | 2.0 | 1.3 |
| Java | 5.4 | 0.9 |
| The event log | 1.1 | beside the ledger |
| The ledger | 6.2 | 6.1 |
| Libraries and sockets | 0.5 | 0.7 |
| The graph, from 21,000 to 23,000 logged events | 1.3 | 1.5 |
| **Open, from the start of its process** | **14.6** | **9.3** |
| 200 links, after dialling | 3.3 | 4.0 |

**A start is bound by processor time.** In the second run a node used 29 core-seconds in its first 9 s and 99 in its first 29, on full machines. The compilers took about 20 of those.
Fresh memory costs these virtual machines 3.6 s of a thread for each gigabyte, and opening touches 2.5. So working side by side gains little more.

## What changed

Local figures are real, from a killed node's disk with 2 million members and 299 callers, on four cores that others used too. They are single runs.

| | By itself | In `b07b5aaa` |
|---|---|---|
| The heap is touched in the background (`HeapToucher`), not by the JVM beforehand | Open in 6.8 s, against 11.8 | yes |
| The event log is read beside the ledger | Its 0.7 to 1.1 s leave the path, but the ledger has fewer cores | yes |
| A node whose log shows load skips the rehearsal, and tests its vectors once it is open | 1.3 core-seconds, and their compiling | yes |
| `commons` sets up only the subcommand that was asked for | `fleet node --help` takes 1.4 core-seconds for 4.6. Every command gains | yes |
| Handshakes get all cores for 5 s, and one is rehearsed | None seen: the real links came later, on fuller machines | yes |
| TLS signs and verifies with Corretto | 150 cold handshakes, both sides: 2.0 and 2.4 core-seconds for 3.1 and 2.9 | no |
| The verifier's code is compiled at a tenth of the usual counts | Its self-test passes 1.8 to 2.4 s after opening, for 6 to 10. On the real nodes it had taken 17 | no |
| `MetaspaceSize` | One marking cycle less: 0.3 core-seconds | no |
| `fleet node` does not parse the workload again | 40% of its main thread | no |

The service and the benchmarks' nodes now have the same options, and a test holds them so. Only the benchmarks used to switch off Netty's search for leaks.

A node that is refused after the handshake now pauses for up to 20 ms a seat. With 68 nodes unseated, their calls had cost each honest one 0.14 core.

## What failed

**The ahead-of-time cache** could not be made: JDK 25 stops at `jdk.incubator.vector.Vector`, whose module we load late. Loading and linking classes is 1.0 of a start's 18 core-seconds, which bounds the gain.
Its profiles would spare no compiling. A cache that a node made for itself would also be code in a folder that the node can write.

**Compiling less.** Four nodes of one network had different options, at 2,500 actions a second. Core-seconds, from one run:

| The optimising compiler's thresholds | Until the load | Its first 15 s | The next 15 | The next 30 |
|---|---|---|---|---|
| **As shipped** | 10.1 | 13.2 | 12.1 | 21.0 |
| Fourfold | 8.7 | 11.3 | 12.1 | 23.5 |
| About tenfold | 7.8 | 11.3 | 12.3 | 24.8 |

Code is slow while it is profiled, and at the peak that loss would come 16 times as soon. Still less inlining than [181](181-compile-less.md) chose saved 23% of the compilers' time, and cost the rest 4% for good.

**A young generation of 512 or 256 MB** touches 0.6 GB less, which is 2 core-seconds, once. One of 625 MB cost real nodes 0.06 core all day ([742](742-fewer-and-cheaper-checks.md)). A smaller heap no longer shortens a start.

**Not built.** Handshakes while the ledger opens would need the roster first, and would save no processor time. Cells in a mapped file that outlives the process would spare the reading and the fresh memory, and are the next thing to try.

## A cold JVM under load

Four real nodes on a quiet machine with AVX2, three runs each in turn, at about `07330ba9`:

    ./commons bench workloads/steady.json --nodes 4 --node-cores 4 --state-gb 0.05 --time-factor 0.3

| | p50 / p99, ms | p99 of the first second |
|---|---|---|
| Version 1 | 132 / 549, 128 / 297, 127 / 317 | 712, 442, 460 |
| Version 2 | 130 / 283, 126 / 231, 129 / 233 | 1,146, 403, 442 |

So version 2 waits no longer. [723](723-a-push-overflowed-the-uplink.md) found otherwise on busy hosts; whether the code or the host made the difference is not known.

We had blamed the compilers for the worst second of the healthy peak. In the five seconds of its onset they took 0.23 core of the median real node, and 0.13 in the next five. That is too little to be the cause, so nothing was built for it.
