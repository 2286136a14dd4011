# 796. Version 2 timed against version 1

All figures are real, from machines of 32 cores that ran nothing else, though their hosts had other tenants. The client is the fixed one, with 2 million members and 0.2 GB of posts. Version 1 is `b1de3a53`, with its own runner.

## The first series, at `ebc466e4`

An AMD EPYC with AVX2 only. **Most of it was lost to a wrong guess:** we allowed 40 s for founding and the final check, and they took over 90. Our time limits then ended runs before their reports, and left no time for the third turn.

**One real node of 300,** `peak.json --real-nodes 1 --node-cores 4 --wan --time-factor 0.4`. Two set-ups ran side by side, on 16 cores each, and changed halves between turns.

| Turn | | Cores | Modelled p50 / p99, ms | |
|---|---|---|---|---|
| 1 | Version 1, and beside it version 2 | no report | p99 17,302 after 50 s, and 15,925 after 40 | Both fell behind under millions of retries. Nothing had been given up when they were cut |
| 1 | Version 2, open and private | 2.25 and 2.13 | 745 / 1,491 and 729 / 1,270 | Every promise kept |
| 2 | Version 1, and beside it version 2 | no report | p99 1,270 and 1,368 | Cut in the final check |
| 2 | Version 2, open and private | 2.30 and 2.34 | 786 / 1,524 and 766 / 1,188 | Every promise kept |

During these rows, and the run of four nodes after each, the processors waited 348, 289, 120 and 4 s for the host. That, or twelve cores for a runner, may explain the first row. It was not looked into.

**Four nodes of four cores,** with the peak's mix: 20 s at 40,000 a second, and then steps of 8 s. Thousands offered, thousands receipted, and the p99 in ms:

| Version 1 | | | | | | |
|---|---|---|---|---|---|---|
| Turn 1 | 40: 39.1, 3,949 | 45: 42.9, 1,769 | 50: 51.2, 2,114 | 55: 51.3, 3,768 | 60: 46.4, 8,094 | 65: 51.0, 8,520 |
| Turn 2 | 40: 39.8, 434 | 35: 35.2, 199 | 40: 39.4, 250 | 45: 44.6, 367 | 50: 48.5, 618 | |

Both kept every promise. Version 2's two runs, with steps from 60,000 to 110,000, ordered 4.4 million actions, and were cut in the final check. They left no figures.

## The second series, at `8b55c02c`

The same kind of processor. There was no time for three runs of everything, nor for runs in turn.

**One real node of 300,** as above, but with the two versions side by side. The threads' times were read from `/proc` at seconds 20 and 50. The runs were then ended without their checks, with nothing given up.

| Three turns | Version 1 | Version 2 |
|---|---|---|
| Cores | 3.21, 3.15, 3.08 | 2.37, 2.35, 2.31 |
| Others' signatures | 0.90, 0.93, 0.89 | 0.38, 0.39, 0.38 |
| Clients' signatures | 0.33, 0.33, 0.32 | 0.31, 0.31, 0.31 |
| The applier and its workers | 0.46, 0.45, 0.45 | 0.44, 0.41, 0.43 |
| Modelled p99 after 50 s, ms | 1,352, 1,417, 1,188 | 1,696, 1,352, 1,303 |
| After the first 10 s | 1,434, 1,556, 1,393 | 1,679, 1,597, 1,729 |

**Four nodes,** one run each: 16 s at 40,000 a second, and then steps of 7 s. Both kept every promise, and gave nothing up. Version 2's runner had no room for 459,132 retries.

| | | | | | | |
|---|---|---|---|---|---|---|
| Version 2 | 40: 39.7, 229 | 60: 59.1, 461 | 70: 69.5, 582 | 80: 71.2, 2,146 | 90: 65.2, 6,357 | 100: 58.9, 13,828 |
| Version 1 | 40: 29.8, 9,961 | 45: 26.5, 24,642 | 50: 21.4, 28,049 | 55: 16.4, 48,234 | 60: 25.2, 46,924 | |

The processors waited 647 s during the two, and version 1's generator was 2.5 s late. So its best run of the first series is the fair one to compare with. At 40,000 that had a p50 / p99 of 163 / 434 and 158 / 250, and version 2 had 141 / 229.

**Overload and crashes,** version 2 only, once each at full length. Our time limit ended the first in its check, and the second just after its load, so neither has a verdict.

- `overload.json` had 4,742,000 receipts at second 140, and nothing given up. What became of the last 220,000 is not known. In each ten seconds from the burst on it receipted 41, 69, 38, 20, 43, 42, 37, 28, 30 and 34 thousand a second. The processors waited 381 s.
- `crashes.json` had 5,599,340 receipts at second 180, nothing given up, and a p99 of 2,589 ms. No ten seconds of its peak had under 37,000 a second. The host was quiet.

## Where to look next

None of these was looked into.

- **The door gains nothing with AVX2.** It is also the largest cost of four full nodes, at 0.79 core. Its batches may be too small: eight in lanes take as long there as the library ([742](742-fewer-and-cheaper-checks.md)).
- **History was coded during the peak,** for 0.08 core, and for 0.21 at 100,000 a second, though [coding should wait](752-coding-waits-at-the-peak.md).
- **Goodput falls beyond capacity,** from 71,000 to 59,000 in the steps.
