# k-53: Goodput falls in an overload

Mended in version 4, as the last paragraph says. **Found by** the benchmarks ([824](../decisions/824-what-a-backlog-waits-for.md)), which were not rerun, since they take 16 to 32 cores.

**One cause that is left** after [k-42](bug-k-42-retries-keep-starved-nodes-down.md). While an action waits, each copy that its client sends is a request of its own, and gets a whole receipt. Copies are refused only on a connection that is behind.

**Tried, and taken out** (`47548617`). A repeat that was not overdue got `outcome-unknown` at once, while an earlier copy on its connection was unanswered. The test below passed, and a real node gave one receipt for twelve repeats.

But overloads were worse in five pairs of six. Four cold nodes and the runner shared three cores of a busy machine. The fixed client sent 4,000 actions a second for 15 s, and then 300. In the later pairs both builds ran at once, at 1,800 and 150.

| The p99, s | In turn | At once |
|---|---|---|
| Before | 26.5; 2.2; 22.2 | 21.9; 27.1; 52.4 |
| With it, and the door's other fixes | 52.4; 24.8; 53.2 | 37.2; 22.7; 78.1 |
| Before, on a busier machine | | 39.8; 85.5; 73.4 |
| The other fixes alone, beside those | | 36.2; 71.3; 65.8 |

That may be noise, since the runner was a bottleneck in all but one. But it gained nothing: it caught at most 2,500 requests of a run in turn, while millions were shed by k-42's rule, which comes first.

**Test.** `RetryStormTest.aDozenCopiesOfEachActionCostLittleGoodput`, expected to fail. It has the real door in simulated time, where only writing a proof takes any. Twelve copies of each action take it thirteen times as long.
That shows the mechanism, and not its share of the real loss. The slow start of 300 busy nodes after a stall has no test.

**Fix.** [`CopyLog`](../decisions/v4-the-client-api.md#one-table-and-copies) refuses a repeat at once while its stream has the action open, and for 5 s after its receipt. The test passes unchanged.
