# A vote for all sources

**The problem.** With exactly 201 of 300 up, each round waits for the longest stall of any host, and lasts 450 ms in the simulator. Everybody then has the same sources, so the round in
which a judge gathers them is wasted.

**The design.** Such an event votes for its judge together with all its sources, a *panel*, and the round orders those at once. A panel is just another candidate, so the election's argument stands.

| Option | What became of it |
|---|---|
| Compare the sources' cells with the first choice's, as the prototype did | Unsafe. Cells depend on which fork came first, and 16,454 of 18,000 forked graphs were ordered in two ways. |
| **Compare creators, read from the parents' names, and name the candidate by its exact events** | Chosen. Every source must have the same creators, so a spare seat does not split the vote. |
| A stand-in for the judge's clock | Not needed, since no rule of version 4 reads that clock. |
| Sources from two rounds | Two supermajorities could count different events of their one honest creator. |

## What it gains

[The table](v4-countersigning.md#what-it-gains) has every run and the method. All are **simulated,** on busy hosts, in ms.

| By itself, in `third-down` | Mean of ordering | p50 | p99 |
|---|---|---|---|
| 300 nodes, one seed | 1,906 to 1,376 | 3,801 to 3,162 | 6,881 to 5,964 |
| 100 nodes, the mean of three seeds | 1,335 to 1,007 | 2,408 to 2,116 | 3,714 to 3,594 |

So it saves the round that it should, in each of the four runs. On top of countersigning it takes the p99 from 4,588 to 3,949 at 300 nodes, and from 2,245 to 2,056 in `crashes.json` at 100.

**At 100 nodes its gain in the p99 is within the noise:** two of three seeds were worse with it alone, and the mean on top of countersigning rose from 3,304 to 3,391. The guess had been that a round less would show
in every figure. But in those two seeds the slowest 2% spent 2.1 s in the mempool, where no order helps them.

A healthy peak elected no panel, so it pays nothing. **It stays.**
