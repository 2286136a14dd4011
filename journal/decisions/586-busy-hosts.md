# Busy hosts in the simulator

**The problem.** At `b1de3a53` the peak on 300 real nodes had a p50 / p99 of 1,327 / 2,146 ms, and the simulator said 754 / 1,065. A design that is tuned on such a model is tuned for machines
that the federation does not have. The real hosts kept back 1, 4, 10, 19, 32 and 43% of the processor (p10, p50, p75, p90, p95, worst). The median machine had 5.7 of its 8 cores busy, of which its two nodes took 4.4.

**The model.** `--hosts busy` takes those figures as they are.

- Each machine draws its stolen share from those quantiles, and loses it as stalls of the whole process.
- It has 0.65 core less: half of the 1.3 that the real machines spent beside their nodes.
- The replica is told the machine's load, with both of those in it, as `Strain` tells a real one.

One thing was not measured, and is a guess: how long a stall is. They are spread from 2 to 400 ms on a scale of ratios, since an event's trip beyond the quickest on its link had a p99 of 443 ms.

| `sim --scenario peak --peak-seconds 15 --nodes 300`, the replica of `b1de3a53`, one seed | p50 / p99, ms | Rounds a second | Median node's cores |
|---|---|---|---|
| `--hosts quiet`, simulated | 754 / 1,065 | 4.2 | 2.00 |
| `--hosts busy`, simulated | 1,352 / 2,040 | 2.9 | 1.96 |
| Real machines, one run | 1,327 / 2,146 | about 2.5 | 2.19 |

| Stage, ms | Busy hosts, simulated mean | Real p50 |
|---|---|---|
| From an event until it is ordered | 937 | 891 |
| Until it is applied | 121 | 138 |
| Until it is certified | 84 | 110 |

**Why nothing was tuned.** The plan was to fit the longest stall and the machine's own cores. The first run came within 2% and 5%, and a second real run of the same code had a p99 of over 3 s, so a closer fit
would only have fitted one run's luck.

**Options that were not built.** Slowing each processor evenly by its stolen share costs 4% at the median, and has no tail. Drawing delays on links gives the tail, but starves no node, and starved nodes were the whole p99 of the quickest real run.

**What it does not show.** It is compared with one healthy run. Stalls are independent between machines, though two real nodes shared one. With faults it has not been compared at all.
