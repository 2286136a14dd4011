# 400. What a node of 300 costs, and a tenth taken off

**The problem.** In the simulator at 300 nodes the processor bounds the beat: 15% more time in the Java threads costs 90 ms of
p99 ([401](401-the-collector-stays.md)). The aim was to take much more than a tenth off the replica's thread. **It is missed.**

**The profile** of one real node among 299 played ones, at half the peak, with async-profiler, on a crowded machine, at `f3b3f6d`:

| Share of the replica's thread | |
|---|---|
| `Hashgraph.add`: merging the parents 20%, inheriting and counting endorsements 13%, ordering 5% | 42% |
| completing the compact event, of which SHA-256 over its parents' hashes is 3% | 16% |
| vouches | 11% |
| the mempool, on the busiest node | 8% |
| adding up and checking certificates | 6% |

Vouches are a fifth only in the simulator, whose nodes share the graph's work. No method has more than a tenth.

## What was done

- **An event's table of newest ancestors holds no references** (`8bf8e02`). An ancestor is known by its slot and its fork number, which
  every event now has. That is 300 references less for the collector in each event, and none to copy in a merge. An event's four sets of
  witnesses lie in one array, the parents are walked once for both rounds, and a round keeps its events' names in a table of their own.
- **Vouches are counted in a table for each round** (`8f96f3b`), with a row of bits for each voucher, instead of a search in a ring.
  A later fork in a slot, which nobody could vouch for before either, now has no entry.
- **A block's accounts are decoded side by side before its actions run**, and looked up once (`4047c5d`). Its body is encoded and hashed beside its trees.

The order is unchanged: the twins agree, and the mutants are caught.

## What it gained

`peak.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 0.02 --time-factor 0.3 --node-heap-mb 4096`, at the full rate,
two runs at a time on the halves of a quiet machine of 32 cores. Before is `9e61840`, after is `4047c5d` as it was before a rebase. Every run:

| | Young | Cores | Replica | Applier + helpers | Links | Median pause, ms | Applying, ms | p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| before, twice | G1's 1 GB; Shenandoah | both collapsed in the first turn, with millions of retries, and were cut off | | | | | | p99 over 60 s |
| after | 1 GB | 2.88 | 0.403 | 0.226 + 0.155 | 0.307 | 30 | 119 | 1,057 / 1,606 |
| before | 1 GB | 2.81 | 0.468 | 0.229 + 0.103 | 0.306 | 32 | 97 | 872 / 1,393 |
| after | 1 GB | 2.85 | 0.428 | 0.211 + 0.145 | 0.322 | 29 | 96 | 909 / 1,196 |
| before | 256 MB | 2.80 | 0.449 | 0.226 + 0.107 | 0.305 | 18 | 95 | 881 / 1,245 |
| after | 256 MB | 2.87 | 0.408 | 0.209 + 0.144 | 0.323 | 16 | 99 | 905 / 1,237 |

In the first turns the machine waited two to three times as long for its host's processors. Why those runs collapsed was not looked into.

So the replica's thread and the pauses fell by a tenth, and the simulator's `Costs` and `Noise` were moved by that. **The node's total did not fall, nor did
the time to apply a block**, so that cost stays at 6 µs. Threads that were not changed took 5% more in the later runs; no figure is corrected for that.
This node has an eighth of the clients. Its applying stage includes the signatures that are still unchecked, which may be what fills it.

## Against the starting point

`peak.json --nodes 300 --real-nodes 1 --node-cores 4 --wan --state-gb 2`, in turn on one quiet machine of 32 cores. Every run receipted all 5,117,499 actions
and kept every promise. Much else lies between the two commits: quotas, the fair door, the beat. The played nodes' waits are modelled.

| | Cores | Replica | Links | Signatures | Applier + helpers | p50 / p99 / max ms |
|---|---|---|---|---|---|---|
| `b8db2d5` | 2.76 | 0.48 | 0.33 | 0.85 | 0.20 + 0.06 | 774 / 1,376 / 1,933 |
| `6133bf8` | 2.86 | 0.43 | 0.34 | 0.89 | 0.21 + 0.15 | 786 / 1,004 / 1,417 |
| `b8db2d5` | 2.61 | 0.46 | 0.33 | 0.84 | 0.19 + 0.06 | 741 / 1,057 / 1,507 |
| `6133bf8` | 2.59 | 0.38 | 0.31 | 0.84 | 0.18 + 0.13 | 762 / 938 / 1,188 |
| `b8db2d5` | 2.67 | 0.49 | 0.33 | 0.84 | 0.20 + 0.06 | 762 / 1,262 / 1,786 |
| `6133bf8` | 2.67 | 0.40 | 0.32 | 0.85 | 0.19 + 0.14 | 774 / 971 / 1,589 |

The medians are 2.671 and 2.674 cores: what the replica's thread saves, the applier's helpers spend. The whole run, the runner's setting up and checking included, took 241 s instead of 214.

**With every quota full** (`6133bf8`, once, with `--full-quotas --node-heap-mb 4096 --state-gb 0.2 --time-factor 0.4`) the node receipted 39,275 of the 39,966 a second
offered in the peak, and in the end all 2,046,788, with p50 / p99 of 836 / 1,180 ms. None was refused for quota, and every promise was kept. It used 3.27 cores and was stopped 2.9% of the time.
A limit of 180 s ended the runner after it had written that report, so its own exit code was not seen.

## Wrong guesses

- Fewer references and fewer passes were expected to halve `Hashgraph.add`. In a throwaway loop it went from 27-34 to 19-31 µs, which is within that machine's noise.
- With the caches flushed before every fourth event, the same loop takes 60 to 110 µs. A thread that wakes each millisecond seems to pay mostly for that.
  Touching all the parents' rows first, as the ledger does with accounts, gained nothing there (66-95 against 62-97 µs), and was not committed.
- Not built: all of a round's rows in one array, and vouches as bits over the parents of the voucher's own event. The second would need no hash, and no fork could void it.

## The share of signatures that is checked

Simulated at 60 nodes (`--peak-seconds 10 --rate-factor 0.15 --member-factor 0.05`, one seed), before these changes: 44% in `peak`, 64% in `third-down`,
61% in `fork`, 65% in `liars` and 68% in `withhold`. The vouchers wanted, spares included, are 37% of all nodes and 54% of those that are left. So at most ten points
could be had, on threads that yield to all others, and by risking more late checks, which every receipt waits for. Nothing was changed.
