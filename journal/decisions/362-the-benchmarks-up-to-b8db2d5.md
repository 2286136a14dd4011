# 362. The benchmarks up to `b8db2d5`

This was docs/BENCHMARKS.md until that page was cut down to what is true now. It is kept whole, with the worse runs. "The newest code" in it means `cbd824e`, and its
simulated figures are from before the simulator charged for the processor ([360](360-an-honest-simulator.md)).

Unless it is marked as simulated, a figure comes from real node processes, driven through their public API, with every answer
verified. A run's record is then checked against every promise; one that did not get that far says "no verdict".
[SIMULATOR.md](../../lab/README.md#the-simulator) says what the simulator models. The main result is under [300 nodes](#300-nodes).
The node has changed once since `c45f711`: `cbd824e` acts only after ten seconds without a certified round.
[WORKLOADS.md](../../lab/WORKLOADS.md) says how to run a workload, and how to read a report.

## The baseline

The tag `baseline` is commit `091b27bbad14f6d8d1db6a8612b10a08b1270360`: the paper's gossip, with two parents and all judges.
It and `5d1746e` ran in turn, three times each, for 20 s, on one virtual machine of 32 AMD EPYC cores. Every run kept every promise
and gave nothing up. The host was at times short of processors, most of all in the first run of `5d1746e`.

    STEADY="workloads/steady.json --time-factor 0.2"
    ./commons bench $STEADY --nodes 4 --member-factor 0.1 --state-gb 0.1 --rate-factor 5
    ./commons bench $STEADY --nodes 16 --wan --rate-factor 0.25 --member-factor 0.02 --state-gb 0.01

| | | Receipted a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 4 nodes, 40,000/s from cold | baseline | 26,404, 25,707, 25,535 | 2,867, 2,900, 3,031 | 21,758, 24,248, 24,248 |
| | `5d1746e` | 36,719, 39,673, 39,635 | 2,507, 143, 128 | 9,765, 2,687, 2,327 |
| 16 nodes, 2,000/s, `--wan` | baseline | 1,907, 1,899, 1,877 | 1,229, 1,229, 1,221 | 1,786, 1,737, 1,655 |
| | `5d1746e` | 1,967, 1,966, 1,963 | 498, 471, 469 | 979, 959, 635 |

**By size, for 25 s,** in turn with `c45f711` on an otherwise idle machine of that kind. One run each, so small differences mean nothing. Every run kept every promise and gave nothing up.

    ./commons bench workloads/steady.json --member-factor 0.02 --state-gb 0.01 --time-factor 0.25 --wan --nodes N --rate-factor R

| Nodes | Actions/s | Baseline: p50 / p99 ms | cores | Mbit/s out | `c45f711`: p50 / p99 ms | cores | Mbit/s out |
|---|---|---|---|---|---|---|---|
| 4 | 8,000 | 516 / 938 | 0.94 | 17 | 274 / 416 | 0.74 | 9 |
| 16 | 2,000 | 1,122 / 1,360 | 0.65 | 11 | 442 / 598 | 0.62 | 3 |
| 31 | 2,000 | 2,408 / 3,441 | 0.83 | 32 | 496 / 930 | 0.61 | 3 |

`cbd824e`, once more, had p99 **959**, 561 and 1,139, and 2,023 at 64 nodes; the first was not traced. On a slower machine, which 31 nodes filled, the baseline collapsed into retries at that size (19,268 / 36,176), and `1bac834` had 717 / 1,835.

### Runs that went worse

**64 nodes did not fit on this machine** at `1bac834`. Only 244 actions were receipted in the first 10 s, retries took over, and
116,416 of about 200,000 were given up. The run was stopped after 240 s, during its check, so it has no verdict on the promises.

    ./commons bench workloads/steady.json --nodes 64 --wan --rate-factor 0.25 --member-factor 0.02 --state-gb 0.01

**They now finish, but miss the goal of a p99 of 1.5 s.** With 32 nodes or more and under a core for each, the runner chooses a
cheaper JVM and a slower pace, here 116 ms an event for 58; the report's `node_jvm` and `node_settings` say so. The same command
at `c45f711`, three times: all 199,675 receipted, every promise kept, p50 803, 803 and 807, **p99 2,507, 2,310 and 2,023**, on 0.38 core a node. The retries
fell in the first 10 s, on cold JVMs. That machine was faster than the last, on which `21a5e62` had p99 3,834, 5,341 and 4,391, and `457bbcd`, in turn with it, 4,751, 4,456 and 3,785; `caca8bc` had 9,699. See [journal 140](140-more-nodes-than-cores.md)
and [181](181-compile-less.md).

These ran at or just before `0cf7fa4`, shortly before the baseline, on a 32-core machine that was busy with other work, with
`--nodes 4 --member-factor 0.1 --state-gb 0.1`. All kept every promise.

| Workload | Load average | p50 / p99 | Given up |
|---|---|---|---|
| `steady.json` | about 20 | 127 / 249 | 0 |
| `steady.json` | 115 falling to 35 | 165 / 1,556 | 0 |
| `steady.json` | up to 280 | 20,578 / infinite | 30,916 of 798,982 |
| `crashes.json --rate-factor 0.2` | 115 falling to 20 | 170 / 2,277 | 0 |
| `crashes.json --rate-factor 0.2` | up to 280 | 45,875 / infinite | 211,329 of 1,120,680 |

In the better run of `crashes.json` the killed node served 13.7 s after its restart, the paused one after 1.8 s, the slow one
after 2.7 s. [Journal 043](043-no-warm-up-and-what-overload-showed.md) says what the bad runs have in common.

## Faults

`commons bench` has every fault of the schema. `power_loss` really discards what was not synced, for which it needs Linux, `cc` and a
file system with extended attributes ([journal 100](100-losing-power-on-one-machine.md)). `leave` needs at least five
nodes, and is not supported on separate machines. [Journal 102](102-how-faults-are-staged.md) says how the others are staged.

Each of these is one run, on a 32-core machine that was quiet but for the rows of `041dc72`, `c45f711` and `cbd824e`. Waits are in milliseconds.

    SMALL="--rate-factor 0.05 --member-factor 0.02 --state-gb 0.02"
    ./commons bench workloads/churn.json --nodes 16 $SMALL      # and a copy with "faults": []
    ./commons bench workloads/liars.json --nodes 31 $SMALL
    ./commons bench workloads/disks.json --nodes 7 --rate-factor 0.5 --state-gb 0.5     # these two ran side by side
    ./commons bench workloads/split.json --nodes 7 --rate-factor 0.5 --state-gb 0.5

| Workload | Commit | Receipted | Given up | p50 / p99 / max | Healthy entry, max | Promises | Seconds to serve again |
|---|---|---|---|---|---|---|---|
| `churn.json` | `cd92ec6` | 72,013 | 0 | 123 / 2,146 / 5,210 | 2,196 | kept | `leave` 5.7 and 7.0, `clock` 0.1 |
| the same without faults | `cd92ec6` | 72,013 | 0 | 120 / 184 / 340 | 340 | kept | |
| `liars.json`, 8 liars | `1868d99` | 257,268 | 0 | 299 / 2,425 / 4,391 | 2,474 | kept | |
| the same, later | `457bbcd` | 257,268 | 0 | 209 / 2,277 / 4,358 | 2,753 | kept | |
| `crashes.json --nodes 45 $SMALL`, so at a depth of 8 | `041dc72` | 279,854 | 0 | 379 / 2,916 / 6,488 | 5,341 | kept | `kill` 16.4, `pause` 3.7, `slow` 0.9 |
| `disks.json` | `1868d99` | 1,198,974 | 0 | 106 / 2,130 / 2,294 | 2,294 | kept | `old_disk` 18.6, `wipe` 27.2 |
| `split.json` | `1868d99` | 961,346 | 0 | 127 / 42,467 / 48,759 | 48,759 | kept | `partition` 5.3 and 2.8, `power_loss` 21.6 |
| `disks.json --wan`, on 22 cores | `c45f711` | 1,198,974 | 0 | 393 / 2,408 / 2,785 | 2,785 | kept | `old_disk` 8.0, `wipe` 11.1 |
| `split.json --wan`, on 22 cores | `c45f711` | 961,346 | 0 | 440 / 42,730 / 46,924 | 46,924 | kept | `partition` 2.8 and 3.9, `power_loss` 8.1 |
| `disks.json --wan`, on 11 cores | `cbd824e` | 1,198,974 | 0 | 397 / 2,425 / 2,949 | 2,802 | kept | `old_disk` 8.2, `wipe` 12.4 |
| `split.json --wan`, on 11 cores | `cbd824e` | 961,346 | 0 | 471 / 44,040 / 50,594 | 50,594 | kept | `partition` 2.5 and 3.8, `power_loss` 16.3 |

`churn.json` again at `e57179c`, on only nine cores, kept every promise and gave nothing up. Its longest wait at a healthy node was 2,736, and
3,949 without faults, so that pair says more about the crowding than about the churn.

A p99 just over 2 s is the clients' retry: it is what an action waits whose first node is down or lying. `split.json` has 40 s
without a supermajority, and later every node loses power. The wiped node fetched 150 MB of blocks, and needed no snapshot.

Each forger's own block differed from the certified one, so it restarted once, about when it was suspended. A suspended node refuses
its clients, so `forge` alters answers only for its first seconds. No honest node halted.

### Smaller runs, on a busy machine

These ran between `4e0d2d1` and `a06abd8`, beside other work at a load average of 30 to 170, so their waits say little.

| `./commons bench workloads/...` | Given up | p50 / p99 | Promises |
|---|---|---|---|
| `liars.json --nodes 13 --rate-factor 0.01 --member-factor 0.005 --state-gb 0.005 --time-factor 0.4 --node-heap-mb 400` | 0 of 20,449 | 251 / 2,327 | kept |
| `churn.json --nodes 16 $SMALL --time-factor 0.5 --node-heap-mb 512` | 0 of 35,873 | 1,163 / 5,571 | kept |
| `disks.json --nodes 7 --rate-factor 0.2 --member-factor 0.05 --state-gb 0.2 --time-factor 0.4` | 0 of 192,850 | 104 / 2,114 | kept |
| `split.json --nodes 4 --rate-factor 0.2 --member-factor 0.01 --state-gb 0.01 --time-factor 0.3` | 0 of 115,488 | 241 / 13,763 | kept |
| the same with `lab/mutants/event-log-never-synced.mutant` | 34,183 | | broken, as planted |
| the same with `lab/mutants/ledger-never-synced.mutant` | 34,224 | | broken, as planted |

The two short workloads of `FaultsTest` were also run by hand, and kept every promise with nothing given up.

**The load generator's pay run through a suspended node crawls,** because the workload sends each payment through the treasury's
home node. `commons pay` turns to the next node at the first refusal and stays there (`OperatorsTest`). This was `lab/src/test/resources/every-fault.json` on 7 nodes, with its faults replaced by
`forge` on the busiest node (at 2 s, for 8) and `withhold` on another (at 3 s, for 8). Each payment goes first to the treasury's home
node and waits for its retry, and the sender's window shrinks, so it pays about one member a second. Under `commons fleet` the
run was stopped after 70 s, without a verdict. Twice under `commons bench`, with `give_up` at 15 s, every promise was kept and no
`mix` action was given up, but only 276 and 251 of 421 members had been paid when the drain ended.
Without the pay run, and with `give_up` at 20 s, `commons fleet` on loopback kept every promise with nothing given up.

## Coming back

Four real nodes with `--wan` and 2 million members, which shared their cores with the generator and the relay. Each is **one run**, kept
every promise and gave nothing up. Times count from the start of the process; bytes are all that the node received, gossip included.

| | Commit | State | Actions/s | Missed | Served after | Held everything after | p99 at the other nodes | Most memory |
|---|---|---|---|---|---|---|---|---|
| **`outage.json`** | `c45f711` | 2 GB | 40,000 | 48 million actions | 16.4 s, 228 MB | 84 s | 983 ms | 4.5 GB |
| an outage of 240 s | `c45f711` | 44 GB | 40,000 | 9.6 million | 16.6 s, 230 MB | 34 s | 967 ms | 4.3 GB |
| a restart, in that run | | 44 GB | 40,000 | 1 s | 7.0 s, 61 MB | | | |
| three restarts | `c45f711` | 50 GB | 40,000 | 1 s each | 6.9, 6.7 and 8.2 s, 76 MB at most | | 905 ms | 4.3 GB |
| an outage of 240 s | `00572b3` | 50 GB | 40,000 | 9.6 million | 24.0 s, 242 MB | 37 s | 999 ms | 4.4 GB |
| a restart, in that run | | 50 GB | 40,000 | 1 s | 17.1 s, 134 MB | | | |
| an empty disk | `c45f711` | 25 GB | 1,000 | everything | 13.4 s, 174 MB | 23 min 44 s | 598 ms | 2.4 GB |
| a restart, on the disk so filled | | 25 GB | 1,000 | 1 s | 4.8 s, 1 MB | | | |

**`outage.json`** ran at its full rate and length, on 22 cores. The missed blocks are about 6.5 GB. The other nodes' p99 is `spared_entry_wait_ms`, over the whole run;
with the returning node's clients it is 1,020 ms. That of *all* actions is 2,834 ms, and cannot be under 2 s: a quarter go first to the dead node, and wait 2 s before they try another.
The generator's options are those that `./commons` gives it by itself where 48 GB are free.

    COMMONS_JAVA_OPTIONS="-XX:+UseG1GC -Xms12g -Xmx12g -Xmn4g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders" \
        ./commons bench workloads/outage.json --nodes 4 --wan --state-gb 2

**With a large state the outage was shortened**, to what the disk held: 50 GB take 63, though the nodes share the files as hard links, and at `c45f711` only 44 left room for the run.
The machine had 32 AMD EPYC cores, and memory enough to cache those files. The runs are `./commons bench FILE --nodes 4 --wan --state-gb G`, on a copy of `outage.json` with phases of 20, 340 and 10 s,
a kill at 20 for 240 and one at 330 for 1. The three restarts had phases of 10, 115 and 5 s, and kills at 30, 65 and 100.

**A restart during the peak meets the goal of 15 s if there are cores to spare.** At `21a5e62`, on a slower machine, it took 10.2 to 10.4 s: half on loading, and half on the blocks missed meanwhile ([journal 240](240-a-start-reads-side-by-side.md)).

**An empty disk was not filled from 50 GB**, which needs a second copy. The node fetched 31.5 GB of pages at 22 MB/s, which is what its link allows; at the peak, in `outage.json`, pages came at 18.
By arithmetic 50 GB then take 48 minutes, or 58 at the peak. The run is a copy of `outage.json` with one phase of 1,620 s at 1,000/s, a `wipe` of the busiest node at 20 for 10 and a kill of it at 1,580 for 1, on six cores.
While it ran, `founding-state` was taken out of that node's configuration.

**Runs that went worse**, all on 18 or 19 cores of a machine that had other work:

- At `d6ee4bf`, which loads as `21a5e62` does, a restart at 30 GB took **17.4 s** while those cores were full. The three restarts at 50 GB, on cores that other work was using, collapsed into retries and have no verdict. They ran twice more, on cores of their own, with the figures above.
- `outage.json` collapsed into retries twice before `62aa423`, within 70 s of the kill. Replays had whole blocks hashed on the threads that check clients' signatures
  ([journal 210](210-an-old-receipt-costs-one-page.md)). It then ran at 70% of the rate, at `c58dc78`, and served after 27.8 s.
- It collapsed once more at `62aa423`, and so did a short copy, for want of processor time ([211](211-the-generator-shares-the-machine.md)). The run needs about 15 cores, and 18 as the node returns.
  None of these four has a verdict.
- Four short copies that finished kept every promise, and served after 54, 56, 66 and 36 s ([212](212-clients-crowded-out-the-returning-node.md)).

At `425c2b1` a rehearsal at 16,000/s, on nine shared cores, collapsed as the node came back: 73,992 of 2.5 million actions were given up, and every promise was kept.

**Simulated, at 300 nodes**, `return` at `c45f711` and `third-back` at `797ebef`: one seed each, every promise kept, nothing given up. Pairs are the median and the slowest node.

    COMMONS_JAVA_OPTIONS=-Xmx28g ./commons sim --scenario NAME --nodes 300

| Scenario | Serve after | Sign after | Hold everything after | p99 at the other nodes |
|---|---|---|---|---|
| `return`: 30 nodes, as if they had missed 48 million actions | 20.3 / 20.8 s, 363 MB | 20.4 / 21.4 s | 75 / 75 s | 997 ms |
| `third-back`: 99 nodes, down for 30 s of a peak of 90 | 19.9 / 29.1 s, 322 MB | 26.5 / 31.7 s | the same | 1,922 ms |

In `return` each fetches 124 MB of hot state and 1.16 GB of posts; the real node of `outage.json` fetched about 110 MB and 1.15 GB. Its peak ends 25 s after the return,
so most posts come over a quiet link. Before `09316a5`, `third-back` at 100 nodes took 87 s and 1.7 GB to serve, as real machines had:
[journal 170](170-a-third-comes-back-at-once.md).

## One node of 300

Node 0 is a real process with the busiest co-op's clients. The runner plays the other 299
([journal 090](090-one-real-node-among-played-ones.md)), so the node's costs are measured, and most clients' waits
modelled. The runner needs about ten cores of its own. Here and under "Four nodes", each row is one run on a virtual machine of 32
AMD EPYC cores that ran nothing else, with 2 million members, reads on, and every answer checked. Every run kept every promise.
Rows of different commits ran on different machines of that kind. Figures are those of the peak, and waits are in milliseconds.

    ./commons bench workloads/peak.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 2

| Commit | Run | Cores | Memory | Mbit/s out / in | p50 / p99 |
|---|---|---|---|---|---|
| | the goal | 3.2 | 6 GB | 150 / 150 | |
| `797ebef` | as above | **2.73** | 4.1 GB | 96 / 54 | 770 / 1,147 |
| `797ebef` | again | **2.57** | 4.1 GB | 104 / 54 | 750 / 1,090 |
| `c58dc78` | `--state-gb 50` | 2.79 | 4.2 GB | 94 / 54 | 811 / 1,237 |
| `c58dc78` | `--time-factor 3.5`, with 24 GB for the runner | 2.85 | 4.2 GB | 96 / 54 | 836 / 1,319 |
| `c45f711` | `--time-factor 10`, with 64 GB for the runner, on a faster machine | 2.00 | 4.4 GB | 98 / 54 | 709 / 959 |
| `cf9ea60` | as above, while the host was short of processors | 3.06 | 4.1 GB | 98 / 53 | 885 / 1,458 |

None gave anything up or fetched a block. In the last, p99 was 2,720 before the peak, on cold JVMs. The machine's 128 GB can cache
all of the 50 GB, so that row does not show a node of 8 GB reading old posts from its disk.

**The newest code, against the last commit before the final check,** in turn, with `--state-gb 0.2 --time-factor 0.6`. Every run kept every promise and gave nothing up.

| | p50 | p99 | Cores |
|---|---|---|---|
| `457bbcd` | 733, 750, 754, 741 | 1,008, 1,376, 1,139, 1,020 | 2.51, 2.61, 2.58, 2.48 |
| `21a5e62` | 758, 733, 750, 754 | 1,131, 1,008, 1,065, 1,114 | 2.66, 2.56, 2.61, 2.55 |
| `457bbcd`, on another machine | 762, 758, 766 | 1,139, 1,090, 1,163 | 2.66, 2.57, 2.61 |
| `041dc72`, on that machine | 758, 758, 778 | 1,065, 1,245, 1,442 | 2.56, 2.62, 2.67 |
| `457bbcd`, on a third, with `--time-factor 0.3` | 750, 754, 815 | 1,352, 1,081, 1,237 | 2.55, 2.58, 2.86 |
| `c45f711`, likewise | 766, 721, 766 | 1,163, 913, 1,343 | 2.73, 2.47, 2.70 |
| `457bbcd`, on a host that was short of processors | 2,851, 815, 844 | **21,365**, 1,253, 1,360 | 2.63, 2.84, 2.94 |
| `83d6eac`, on that host | 1,270, 881, 832 | **22,807**, **15,401**, 1,344 | 2.77, 2.79, 2.91 |

In the first pair the median p99 is 1,079 before and 1,090 after, and in the third, which has the newest code, 1,237 and 1,163: well within either's spread. The runner is each commit's own, and
the newer one has cheaper timers and a higher priority. `21a5e62` used 4.1 GB, and 107 Mbit/s out and 54 in at most. The three runs that collapsed were
those whose processors waited 465 s or more for the host's; the others waited 91 s or less. Whether the new code collapses more easily is not known.

**Memory.** The heap is fixed, so what counts is what survives a collection. With `--time-factor 10`, through 51 million actions, the least in each of the peak's twenty
minutes was from 936 to 1,030 MB, and 994 in the last. The whole process grew by about 80 MB meanwhile, and still by 3 MB a minute at the end. No pause reached 70 ms.
That run shared the machine, on 15 cores of its own. **Long before its peak, waits reached 23 s for a minute**, in which the runner itself was up to 7.7 s late. It may have been growing its heap; that was not traced.

**Where the processor goes**, in the first row and in the first run of four nodes below. The report's "busiest node" line gives this.

| Cores for | One of 300 | One of four |
|---|---|---|
| signatures in others' events | 0.86 | 1.09 |
| clients' signatures | 0.28 | 0.60 |
| the replica: graph, vouches, certificates | 0.48 | 0.12 |
| links, with the events' own signatures | 0.33 | 0.04 |
| the ledger: applying and hashing | 0.25 | 0.27 |
| the ledger's disk, and the event log | 0.24 | 0.22 |
| clients: sockets, reads, receipts | 0.20 | 0.26 |
| collector and compiler | 0.08 | 0.04 |

Signatures are nearly half, and [no cheaper way was found](182-what-is-left-of-a-nodes-cost.md).

**Checking everything instead of sharing it** (`--node-setting checking=all`) does not hold the peak. At `9bc848e`, in a peak of 25 s
with 0.2 GB of posts, it took 3.96 cores and refused 95,253 submissions, with p99 2,867; sharing took 3.09, with p99 1,245.

## Four nodes

    ./commons bench workloads/peak.json --nodes 4 --node-cores 4 --state-gb 2

At `797ebef`, twice: **p50 104 and 103, p99 179 and 169** at 40,000 a second, against a goal of 250. The longest waits were 332 and 279,
the median node used 2.6 cores and 4.1 GB, and no action was retried.

**They hold 48,000 a second, and not 56,000.** Beyond that they go on receipting about 50,000 and refuse the rest. These runs
have a peak of 30 s, and clients that give up after 8 s:

    sed 's/"give_up": 90/"give_up": 8/; s/"seconds": 30/"seconds": 18/; s/"seconds": 120/"seconds": 30/;
         s/"seconds": 10,/"seconds": 1,/' workloads/peak.json > short.json
    ./commons bench short.json --nodes 4 --node-cores 4 --state-gb 0.2 --rate-factor R

![Wait against load](../pictures/wait-by-load.svg)

| Offered a second | Receipted | p50 / p99 | Cores, median node | Given up |
|---|---|---|---|---|
| 8,000 | 7,962 | 75 / 119 | 0.82 | 0 |
| 20,000 | 19,966 | 86 / 135 | 1.35 | 0 |
| 40,000 | 39,837 | 117 / 208 | 2.66 | 0 |
| 48,000 | 47,811 | 112 / 199 | 3.00 | 0 |
| 56,000 | 47,580 | 1,819 / infinite | 3.88 | 51,116 of 1,891,398 |
| 64,000 | 49,439 | 2,507 / infinite | 3.92 | 232,908 of 2,160,601 |
| 80,000 | 50,147 | 3,555 / infinite | 3.92 | 671,181 of 2,701,518 |

In the last three rows the generator, busy with its retries, was itself late by 0.2, 0.8 and 2.0 s at p99.
`java journal/pictures/Plot.java NAME.tsv` draws the plots.

**Worse runs.** At `cf9ea60`, while the host was short of processors, 56,000 a second collapsed to 15,000, with the generator 4 s late.
At `d6ed0f5`, before the heap was touched in advance, p99 at 40,000 was 230 ([journal 180](180-a-fixed-heap-touched-in-advance.md)).
At `9d81924` and `9bc848e` it was from 322 to 4,145. A peak that meets cold JVMs still takes seconds: see "The baseline".

## Separate machines

Virtual machines with 4 cores for each node, at eight sites with the round trips of `lab.wan.Sites` and 0.1% loss. Each node's
link is capped at 200 Mbit/s **including its clients' traffic**, which is stricter than `--wan`. Eight client machines of 4 cores, one at
each site, run `commons fleet drive`. The traffic goes through tunnels that use the nodes' cores, and whose packets hold up to 60,000
bytes. The processors differ by up to a factor of two. Every run has 2 million members and **0.1 GB of posts**, and was made **once**, with the
commands under "How to run" and `--state-gb 0.1 --node-heap-mb 4500`. Waits are in milliseconds.

### 300 nodes

They ran on **154 machines**: 292 nodes in pairs, each pair sharing 8 cores and 400 Mbit/s, and eight alone. 244 machines could not be had,
and above 256 the test network loses links. A pair's nodes can borrow from each other, which helps when one is dead, and reach each other without delay.

| Workload | Commit | p50 / p99 / max | Goal | Worst co-op's p99 | Receipted; none was given up | Promises |
|---|---|---|---|---|---|---|
| `peak.json` | `01928fc` | **918 / 1,393** / 3,195 | 2,000, met; 1,000, missed | 2,802 | 5,117,499 | kept |
| `payroll.json`: all paid in **64.8 s** | `01928fc` | 832 / 1,417 / 3,162 | 90 s and 2,000, met | 1,516 | 959,733, and 2 million payments | kept |
| `liars.json`, 99 liars | `1707b48` | 1,090 / **3,572** / 8,094 | 5,000, met | 4,751 | 5,118,763 | kept |
| the same, earlier | `01928fc` | 1,114 / 3,670 / 8,913 | | 4,719 | 5,118,763 | **P6 broken**: seven honest nodes halted. Mended in `1707b48` |
| `crashes.json`, 99 killed | `1707b48` | 2,073 / **30,540** / 40,894 | 5,000, **missed** | 32,244 | 5,605,051 | P1 to P5 kept; **P6 reported broken**, see below |

At the peak the median node used 1.68 cores (the busiest 2.35), 5.1 GB, and 54 Mbit/s out and 53 in. Of its cores, 0.63 went on signatures,
0.34 on the replica, 0.22 on links, 0.21 on applying and 0.16 on the disk. The generator was not the limit: it was late by 1.4 ms at p99, on
machines about half busy. In the retries of `crashes.json` it was late by 408 ms.

**`crashes.json` holds until its third fault.** Through the kill of 99, their return (the last served after 37 s) and the pause of the 60 busiest,
p99 at the first client machine was 4.3 s. Ten seconds after the pause 60 nodes are slowed to 50 Mbit/s, less than the gossip. The paused nodes
have not all rejoined by then, so more than a third are missing, and **rounds all but stopped for 25 s**. The bottleneck was that a node
needed the last 24 rounds before it could order again.

**It now needs 8, and pulls them** ([journal 148](148-eight-rounds-deep.md)). [Simulated](#simulated), the whole workload meets its goal. **The real run was
not repeated, so the miss stands.** Four real nodes on one machine, with the last two faults only, are better than they were, and still stall:

| Three runs each, in turn; every promise kept, nothing given up | p99 | Seconds until the paused node served |
|---|---|---|
| `457bbcd` | 18,350, 37,749, 21,627 | 24, 45, 28 |
| `8c1013e`, built with `DEPTH_TIMES_SEATS = 32` to get the depth of 300 | 14,025, 16,253, 11,338 | 19, 24, 16 |

That is `crashes.json` with phases of 20, 70 and 5 s, the pause at 40 and the slowing at 65, and `--nodes 4 --wan --state-gb 0.1 --node-setting event-millis=170`.

Its P6 verdict came from the probe, 31 times: "no receipt and current read". The probe sent one action again and again. A node that had taken
it and then passed its block by snapshot answered "outcome unknown, ask another", for ever. All 300 nodes proved the final position, and the
282 whose metrics were kept were serving; twelve of these were giving that answer. The probe now signs a fresh action each time, but **the run was not repeated**.
[Journal 147](147-three-hundred-machines-again.md) has both failures.

### Fewer nodes, one to a machine

![Wait against nodes](../pictures/wait-by-nodes.svg)

The plot's runs are of three commits, and the first two predate the work that made 300 hold.

| Nodes | Workload | Commit | p50 / p99 | Promises |
|---|---|---|---|---|
| 4, no delays | `peak.json --time-factor 0.25` | before `06c63ef` | 99 / 237 | kept; none given up |
| 31 | `peak.json` | `e6c76de` | **492 / 655**; worst co-op 700 | kept; none given up |
| 31 | `payroll.json` | just before `c2f75fe` | p99 1,049 at the first client machine; the payments ended after about 65 s | seven of the eight records found nothing broken; the last was lost, so no verdict |
| 31 | `crashes.json` | `85c2a8c` | 3,162 / 28,967, **missed** | kept; none given up |
| 100 | `peak.json` | `70e42ae` | **676 / 1,012**; worst co-op 2,818, as the test network had cut one node off | kept; none given up |
| 100 | `payroll.json` | `70e42ae` | all paid in 67.7 s; other actions 647 / 3,605, **missed**, before the `Brake` | kept; none given up |
| 100 | `crashes.json`, without its `slow` fault | `70e42ae` | **missed**: overload once the 33 came back; p50 8,900 | kept; **79,626 given up** |

At 31 nodes each is sent ten times the retries that one of 300 is, and the receipts for them filled the capped links while the killed nodes were
catching up. Rounds fell to 1.4 a second, so these had not rejoined when the pause came. Clients have since been counted against a link's
spare room (`01928fc`). **Not run:** `crashes.json` at 31 or 100 nodes after that, and `liars.json` at those sizes.

**Worse runs.** `crashes.json` at 31 nodes collapsed five times early on ([journal 008](008-jams.md)). Just before `c2f75fe` it stalled, and one client
machine alone gave up 63,368 actions. 300 nodes, one to a machine, collapsed three times at 20,000 to 31,000 actions a second, at `05539ec`,
`7b4dc5d` and `70e42ae`; half the rate held, with p99 up to 3.5 s. None of those has a verdict ([journal 097](097-three-hundred-machines.md)).

### Power loss

Seven machines at seven of the sites, and one client machine at the fourth; `--rate-factor 0.5
--state-gb 0.5`, at `425c2b1`, one run each. Every fault began and ended within 2.5 s of its time.

| Workload | Receipted | Given up | Wait, p50 / p99 / max | Promises | Seconds to serve |
|---|---|---|---|---|---|
| `split.json` | 961,346 | 0 | 516 / 42,992 / 49,021 ms | kept | `partition` 6.1 and 6.1, `power_loss` of all 15.3 |
| `disks.json` | 1,198,974 | 0 | 461 / 2,458 / 2,851 ms | kept | `old_disk` 18.1, `wipe` 34.7 |

`split.json` has 40 s without a supermajority, which its waits show. From 7 to 10 s of each restart passed before the node's first
line of log, in `fleet node` and the JVMs' starts. The wiped node kept its founding state, and fetched 142 MB of blocks and no snapshot.

## Simulated

These are not real processes: [SIMULATOR.md](../../lab/README.md#the-simulator) says what stands in for what, and the waits are floors. Each row is one
run of seed 1 at 300 nodes and standard length, about 1.28 million actions. Every run in the table kept every promise and gave
nothing up. Waits are in milliseconds; "healthy" counts the actions first sent to a healthy node.

    COMMONS_JAVA_OPTIONS=-Xmx24g ./commons sim --nodes 300 --scenario NAME

| Scenario | Commit | p50 / p99 / max | Healthy: p50 / p99 | Goal for p99 | Most events held | Mbit/s out: median, busiest | Bytes in per action byte: wire, messages |
|---|---|---|---|---|---|---|---|
| `peak` | `c45f711` | 689 / 876 / 1,210 | the same | 1,200, met | 7,088 | 61, 92 | 1.39, 1.25 |
| `lossy` | `c45f711` | 1,060 / 1,380 / 2,157 | the same | 1,600, met | 11,943 | 62, 95 | 1.46, 1.32 |
| `third-down` | `c45f711` | 1,509 / 3,743 / 7,739 | 1,424 / 1,894 | healthy 2,200, met | 11,887 | 57, 92 | 1.30, 1.18 |
| `slow-third` | `c45f711` | 1,575 / 2,419 / 4,107 | 1,487 / 2,297 | healthy 2,200, **missed** | 12,550 | 82, 131 | 1.33, 1.20 |
| `crashes`, 5.6 million actions | `c45f711` | 1,317 / 3,731 / 8,127 | 1,172 / 3,665 | 5,000, met | 45,262 | 64, 84 | 1.38, 1.26 |
| `liars` | `c45f711` | 1,090 / 3,473 / 6,587 | 1,012 / 2,779 | 5,000, met | 11,380 | 80, 144 | 1.55, 1.39 |
| `liars --no-suspension` | `21a5e62` | 1,011 / 3,283 / 6,523 | 948 / 2,197 | 5,000, met | 11,701 | 73, 146 | 1.54, 1.39 |
| `fork-bomb` | `00572b3` | 904 / 3,155 / 7,291 | 857 / 2,595 | 5,000, met | 12,044 | 83, 101 | 1.38, 1.24 |
| `fork-bomb --no-suspension` | `00572b3` | 1,427 / 3,515 / 5,895 | 1,389 / 1,909 | 5,000, met | 13,935 | 88, 121 | 1.70, 1.53 |

The first four rows are the same at `cbd824e`, to the millisecond. Among liars a node holds at most 2.0 times the events of `peak`; the goal is 3. At `00572b3`, `liars --no-suspension` had p99 5,519, through
an attack that has since been mended ([journal 149](149-a-parent-that-everyone-has-dropped.md)).
A run took 8 to 31 minutes on two or three cores. The p99 of `peak` was 961 at `21a5e62`, through five slower seconds, so the 876 is no gain.
Simulated nodes all start at the same instant, which flatters it: with their starts spread over half a second, `peak` had p50 759 and p99 1,058.

Bytes are the median node's. The goal of 1.4 is missed on the wire in `lossy`, and in `peak` by the worst node, at 1.42.
It rests on a vouch sharing its event's TCP segments, as a real node writes both at once; counted apart, an earlier median was 1.44.

**`slow-third` is at its limit.** The slow nodes' last witnesses split one election, and the actions behind it decide the p99. At healthy
nodes it is 2,297; at `00572b3` it was 2,425, and 2,097 for seed 2; it was 2,081 and 2,141 at `457bbcd`. Two changes met the goal and slowed `peak`, so neither was kept ([journal 241](241-when-a-third-turns-slow.md)).
In `third-down` the restarted nodes serve after 14 s and sign after 18 (the last after 22). The simulator charges no processor time, so these runs do not show what liars cost in that.

**Random seeds: 4 of 100,000 failed, and all four are mended.** The replica was that of `b1c25fc`; the last third were judged by the checks of `02020d1`.

    ./commons sim --seeds 100000 --first-seed 1000000      # run as forty parts; a seed takes 0.4 core-seconds

| Seed | Reported | At fault ([journal 153](153-two-checks-that-saw-too-little.md)) |
|---|---|---|
| 1006221 | P5 | the check, which did not know that twins reach each other |
| 1005433, 1021062 | P6 | the check, which did not recognise the known exception below |
| 1080176 | P6 | the node, under a limit on parents that only simulations set; mended in `e57179c` |

20,000 more, from 1,100,000, ran at `e57179c`, and none failed. Of the 100,000, in **17 seeds** an honest node on an undeclared old disk signed a slot twice in a standstill, which is the [exception to P6](../../docs/GUARANTEES.md#limits).
1,943 of 21.4 million actions ended without a receipt. The 36 that 2,000 of those seeds gave on later code were traced: each was applied, and its
client was told to ask another node, which a simulated client does not ([224](224-two-alarms-that-were-not-the-nodes.md)).

Later sweeps, each of fresh seeds:

| Commit | First seed | Seeds | Failed |
|---|---|---|---|
| `00572b3` | 3,000,000 | 31,000 | none |
| `21a5e62` | 4,000,000 | 20,000 | 4010824 ran out of memory, as a flood of pulls filled every uplink. Mended ([242](242-rations-for-the-link-that-is-there.md)) |
| `c45f711` | 6,000,000 | 52,000 | 6037590 **broke P6**: the network stood still for ever. Mended in `cbd824e` ([243](243-a-holder-that-does-not-hold.md)) |
| **`cbd824e`** | 7,000,000 | 20,000 | none |

In the last, coin rounds ran in 1,628 seeds, stale events in 6,632, pruning in 16,176, repair in 19,879, forks in 5,687, snapshots in 5,350 and lying serving peers in 4,210.
The exception to P6 occurred in 4. Of 4.2 million actions, 438 ended with "ask another", and all the rest were settled.

Of the 100,000, seeds in which each rare path ran: coin rounds 8,541, stale events 33,037, pruning 81,443, repair 99,352, forks 28,242, a change of roster 45,994,
snapshots 26,916, and lying serving peers 21,305. An earlier 10,000, at `845da99`, had three failures, all the simulator's
([journal 150](150-a-link-that-heals.md)).

**Ordering** costs 25 ± 10 µs for each wide event at 300 nodes, against a goal of 60: `lab/microbench 'OrderBenchmark.add$'`, at `cbd824e`, on a busy machine; 28 ± 4 at `21a5e62`.

## Simulated growth, and a stall

`./commons sim --scenario peak --nodes N` at `c45f711`. The
simulator charges no processor time, so the last column, which is what the processor's load grows with, stands in for it.

| Nodes | Wait, p50 / p99 ms | Bytes in per action byte | Events each node takes a second |
|---|---|---|---|
| 4 | 351 / 553 | 0.86 | 159 |
| 16 | 571 / 814 | 1.07 | 481 |
| 31 | 593 / 836 | 1.10 | 718 |
| 100 | 686 / 1,039 | 1.18 | 1,447 |
| 300 | 689 / 876 | 1.39 | 2,810 |
| 1,000 | 1,105 / 1,516 | 2.42 | 5,761 |

Every run kept every promise. The run of 1,000 took three and a half core-hours, with `-Xmx46g`.

| At 300 nodes, `0faa7f5` unless it says otherwise | Result |
|---|---|
| `stall --peak-seconds 3` (one minute), `797ebef` | events held stopped growing after 1.3 s; the first receipt came 1.0 s after healing; none given up |
| `stall` (ten minutes), `cbd824e` | events held stopped growing after 1.7 s; the first receipt came 0.2 s after healing, and the backlog of 720,000 followed from about 5 to 11 s; clients gave up after their 90 s |
| `hot-node --peak-seconds 10` | none given up; p99 3.4 s at healthy entry nodes |
| `weak-uplink --peak-seconds 10` | none given up; p99 4.4 s at healthy entry nodes |
