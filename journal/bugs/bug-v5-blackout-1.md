# In a blackout reads were given up, and receipts resumed late (blackout-1)

**Found by** a model that tested 300 simulated nodes on busy hosts, half of which lost power in waves. All figures here are simulated, from one seed each.

    sim --workload workloads/blackout.json --nodes 300 --hosts busy --client library

The smaller runs add `--nodes 61 --rate-factor 0.2 --member-factor 0.1`.

## The reads: mended

**The cause.** A node without power is silent. Each silence lengthened a request's patience with the next node, by the square of their number and without an end, for the sake of a device whose own link is slow.
So a read reached only 11 nodes in a minute, and 13 before it gave up. With half of them dark, one read in some thousands meets as many in a row.

**The fix.** In both libraries the patience grows to 5 s at most, so a read reaches 17 nodes in a minute, and 23 in all. A slow link loses nothing, since the earlier attempts stay open. No case of `docs/failover.txt` changed.
A limit on the number of silences came first, but it changed one of those cases, and left 9 s to a device that allows each node a second.

| | The longest read, s | Given up |
|---|---|---|
| 61 nodes, before | 61.3 | none |
| 61 nodes, after | 36.2 | none |
| 300 nodes, before, as the finder reported it | 90 | some |
| 300 nodes, after | 45.4 | none |

**The tests** are `FailoverTest.aReadGetsPastFifteenSilentNodesInAMinute` and its twin in `policy.test.ts`, which asked 11 before.

## The receipts: open

The aim is 10 s from the quorum's return. **It is met if that is when their replicas run, and missed if it is when their power returns.** Seconds after the power:

| | Enough replicas run | The first new round | Receipts in bulk |
|---|---|---|---|
| 300 nodes, busy hosts | 13 | 16 | 19 |
| 61 nodes, busy hosts | 12 | 15 | 17 |
| 61 nodes, shared hosts, whose start is fitted to 300 real nodes | 5 | 12 | 14 |

No single step is wrong. On shared hosts, those 14 s are:

| Seconds | For | Why it stays |
|---|---|---|
| 5 | The JVM, the store, the event log, and the graph from it | [No piece of it is large](../decisions/v5-a-node-that-starts-again.md#where-a-start-goes) |
| 4 | Pulling and admitting the graph's 20 rounds, with cold code | Voting from a shallower graph needs a new argument for safety |
| 2 | The `DoubleSignGuard` sees that the graph stands still | It is safety. Counting from the peers' answers would save this, but a node that is catching up could then take a moving network for a stalled one |
| 3 | Six empty rounds, and ordering the next | Or what was signed in the blackout would get a time from before it |

Busy hosts give every start 11 s before its replica runs, which predates joining the graph first. They were left as they are, so that versions can be compared. No real network has had this workload.

`BlackoutTest.andWithinTenSecondsOfThePower` is expected to fail. Its thirteen nodes take 16 s.
