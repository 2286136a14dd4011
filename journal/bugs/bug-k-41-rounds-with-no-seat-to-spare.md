# k-41: At 300 real nodes, the p99 was 7.3 s under crashes

Open. **Found by** the benchmarks ([880](../decisions/880-three-hundred-real-nodes-after-quick-returns.md)). Version 4 has since had [12.8 s on worse hosts](../decisions/v4-where-the-time-goes.md), nearly all of it one freeze of 8 s.

**That freeze** was mostly [a needed node's wait for its own ledger](bug-v4-a-needed-node-waited-for-its-ledger.md), which is mended. **What is open:** a node that has dropped out must still admit twenty rounds before it can vote.
One real process that lost 60% of its processor took [0.9 to 2.5 s for it](../decisions/v4-a-starved-node-is-needed.md), and 6 s when it lost 70%. The p99 meets its aim only if that is under about 1.5 s.

The rest of this entry is older, and simulated.

**The slow rounds** after the kill do show in the simulator, if its hosts stall their nodes now and then. One seed each:

    ./commons sim --scenario third-down --nodes 100 --hosts quiet|busy --client library --peak-seconds 10 --rate-factor 0.25

| Hosts | Rounds a second, with all up | With a third down | A round's wait for its sources, p50 / p90, ms | Receipts' p99, s |
|---|---|---|---|---|
| Quiet | 12 | 9.5 | 1 / 25 | 1.0 |
| Busy | 11 | 3.2 | 115 / 293 | 2.9 |

With no seat to spare a round needs an event of every survivor, so it lasts as long as the worst stall on any host. The real hosts kept back up to 16.5% of the processor, and made 2.4 rounds a second. That is likely to be the same.

**The slow return** may have had the cause of [k-54](bug-k-54-a-ledger-that-gained-nothing.md), which is mended. That was not shown.

**The stop of certificates** shows once the simulated ledgers are as slow as the real ones were, which replayed twice the peak. The simulator's usual ones apply four times the peak.

    ./commons sim --workload workloads/crashes.json --client library --nodes 10 --rate-factor 0.0025 --member-factor 0.002 --apply-micros 5000

Under seed 1 the slowest ledger is 47 blocks behind when two nodes are paused. Rounds go on, but no block is certified for over 5 s, and the p99 is 11.9 s. Seeds 2 and 3 have 1.0 s.
No fix was tried. It takes quicker ledgers, or the weaker certificates that [880](../decisions/880-three-hundred-real-nodes-after-quick-returns.md) rejects.

**Test.** `SlowReturnTest` has that stop of certificates. It passes since countersigning and [the work on returns](../decisions/v4-coming-back.md).
