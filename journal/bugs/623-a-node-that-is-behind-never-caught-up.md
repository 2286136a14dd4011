# 623. A node that was behind never caught up

**The problem.** On 300 real nodes at `c767f615`, 17 applied no block for 30 s of a healthy peak, and `crashes.json` collapsed. Their replicas' threads were fully busy, with 90,000 inputs queued, and 6,000 to 10,000 events waiting for parents.
Timers took 89% of the thread: 56% the sweep of the buffer, and 21% choosing peers to pull from. A sweep outlasted its period, so every 64 inputs paid for one. The blocks and answers that would have emptied the buffer stood 50 s back in the queue.
The simulator charges only for events that are admitted, so it could not show this.

**The mends.**

| | |
|---|---|
| The loop | While inputs wait, they get three times as long as the last tick took. So no timer can do this again |
| Each sweep read every parent of every waiting event, to see whether one was a forker's | That is worked out once for each new forker. A parent below the floor no longer counts as a sign of forks |
| Each event waited for all its 290 parents | Of those that are in the buffer, or have an honest holder, it waits for eight at a time |
| Each waiting slot was probed for a fork. That was three quarters of all pulls | Only those that could be admitted now are |
| Each new holder made a pull look through all peers again | Ten times a second at most |
| Sweeps | A buffer of over 2,000 events is swept less often, and not with each block while the graph is behind. It is a flat table for each round |
| Such nodes dropped their links as silent | Not while the link's messages are still unhandled. That this was the cause is a guess |

`AdmissionBenchmark.measureWhileBehind` runs the real code in that state, on a crowded machine. An event comes every 300 µs or so.

| | µs for each event | Pulls |
|---|---|---|
| Before | 223 to 242 | 180,000 |
| All but the flat table | 114 to 135 | 43,000 |
| With it | 101 to 104 | 43,000 |

The others were not measured apart.

**Not settled.** The loop's share has no test. [730](../decisions/730-bounded-work-for-a-node-that-is-behind.md) has the next real run. A node that is far behind still pulls, since it may be needed to [vote first](../decisions/421-voting-before-the-ledger-is-back.md).
