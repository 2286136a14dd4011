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
