# k-53: Goodput falls in an overload

Open. **Found by** the benchmarks ([824](824-what-a-backlog-waits-for.md)), which were not rerun, since they take 16 to 32 cores.

**One cause that is left** after [k-42](bug-k-42-retries-keep-starved-nodes-down.md). While an action waits, each copy that its client sends is a request of its own, and gets a whole receipt. Copies are refused only on a connection that is behind.

**No fix was tried.** One receipt could answer all of a connection's copies only if the clients' protocol said so.

**Test.** `RetryStormTest.aDozenCopiesOfEachActionCostLittleGoodput`, expected to fail. It has the real door in simulated time, where only writing a proof takes any. Twelve copies of each action take it thirteen times as long.
That shows the mechanism, and not its share of the real loss. The slow start of 300 busy nodes after a stall has no test.
