# Which threads get the processor first

**The problem.** On [300 real nodes](v4-where-the-time-goes.md) the replica's thread ran for 325 ms of each second and waited for a core for 217, and on the worst tenth of the hosts for 396.
Two nodes had dropped out of the graph so, and when a kill made them needed, ordering stopped for 12 s. Only the applier was favoured, and a pool's threads inherited the niceness of whoever first gave it work.

**The choice.** `Priority` has four levels. What a round waits for (links, replica, log, tickets) goes first, then the applier. A node that is short of processor then falls behind with its ledger, which countersigning
covers, and not with its graph, which nothing covers.

**What it costs.** Real runs of `overload.json` on four nodes of four cores, on a quiet machine and in turn. The first pair of the first two columns lost 968 and 459 processor-seconds to the host, and the first of the third 71.

| | Before (`8961cb2c`) | Priorities (`72b00a8c`) | Priorities, later (`fcaf330e`) | With longer rounds (`fdfa5061`) |
|---|---|---|---|---|
| p50 at 8,000 a second, ms | 139; 166; 132 | 266; 138; 133 | 136; 132; 136 | 293; 230; 243 |
| p50 at 40,000 | 180; 154; 143 | 4,751; 151; 148 | 153; 144; 146 | 207; 245; 246 |
| Goodput at 120,000, thousands | 22; 63; 64 | 20; 53; 57 | 46; 60; 60 | 65; 65; 61 |
| p99 of ordering, ms | 903; 782; 710 | 848; 149; 150 | 168; 150; 150 | 499; 499; 499 |
| p99 of the run, s | 48.0; 9.8; 9.6 | 24.6; 13.2; 12.6 | 14.9; 10.4; 11.4 | 9.5; 9.5; 10.4 |

So ordering no longer feels an overload, which was the aim. But the guess that this is free was wrong: a starved replica had made rounds longer and blocks larger, which saved a tenth of the processor.

**What lost.** The last column gives that back on purpose: the node tells `Tempo` the share of its cores that it uses, and rounds may then last up to 120 ms in a network of any size. The overload's p99 falls by a sixth.
But the compiler and the ordinary peak also fill three quarters of the cores for moments, so every action at the peak waits 100 ms longer. The peak matters more than a spike of three times it, so it was removed.
A signal that only a real backlog raises, such as refused requests, was not tried.

**With the later changes** for [a starved node](v4-a-starved-node.md), the cost no longer shows. In turn again, `632a5206` had a p99 of 10.4, 13.4 and 11.5 s, and `7f2c050c` 11.1, 13.1 and 10.4. At 40,000 a second their p99 was
206, 307 and 245 ms against 200, 260 and 191, and at 8,000 it was 434, 324 and 231 against 184, 181 and 172.
