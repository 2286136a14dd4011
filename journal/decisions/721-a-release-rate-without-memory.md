# 721. A release rate without memory

**The problem.** `crashes.json` collapsed twice more on 300 real nodes. A round carried 4,400 to 6,000 actions while millions waited. We first blamed the size of events ([691](691-version-2-on-three-hundred-real-nodes.md)).
That was wrong: the median node then handed on only 50 actions a second, so little had been let out. The network's totals, in thousands a second:

| Second | 45 | 55 | 65 | 70 | 95 | 100 | 105 | 110 | 135 |
|---|---|---|---|---|---|---|---|---|---|
| Carried | 60 | 43 | 20 | 49 | 34 | 38 | 2.5 | 22 | 12 |
| Handed to forwardees | 100 | 40 | 14 | 145 | 798 | 421 | 0.7 | 8 | 3 |
| Rounds ordered and not certified | 11 | 22 | 1 | 5 | 4 | 7 | 15 | 2 | 10 |

1. **The window swung.** It summed up the ledgers' lag, which shows only after an action has been ordered and has waited. With no seat to spare, one node's hiccup shut it for many seconds after. [503](503-a-window-that-opens-too-fast.md) had seen the same in small.
2. **Forwards bounced.** When it opened, every node offered batches to every other, and all were full: 176,000 refusals a second.

**The design.** Every node sees the work that is in the graph, a trip after it was let out. Divided by what the ledgers certify while they are busy, that is the queue which the next action will meet.
A node lets out its own demand times (target ÷ queue)². Nothing is summed up, so the rules for reopening after a stall and for opening briskly went. [331](331-a-window-for-overload.md) found that a rate swings, but that one steered by the late signal.

Not built: a common age below which nothing leaves, which is exactly first come, first served, but lets out seconds of demand for a small change; and shares of a common budget, which drift apart between nodes.

Forwardees without credit are now tried only as fast as others deliver, and what was declined goes into the node's own event if it fits.

| Simulated, one seed each; with the beat of [722](722-a-round-as-long-as-its-jitter.md), which was not measured apart | Window | Rate |
|---|---|---|
| `overload.json` scaled as in 331: p99 and longest wait, s | 27.8, 29.8 | 22.2, 24.4 |
| `blip.json`, 100 busy nodes, the costs of [720](720-a-simulator-that-waits-for-cores.md) and 11 µs to apply, the library: p50 / p99, s | 5.0 / 12.8 | 3.6 / 11.5; in a later form 4.5 / 11.0 |
| receipts a second while it drains | 55,000, and 9,000 to 18,000 for the last five seconds | 60,000 to the end |
| batches declined | 236,000 | 114,000; later 76,000 |
| **given up after 20 s** | none, and the longest took 19.7 | **8; later 15** |
| `blip.json`, 300 quiet nodes, the fixed client: p50 / p99, s | 3.1 / 9.4 ([541](541-copies-in-a-backlog.md)) | 1.9 / 9.4 |

**Those given up** had their first copy at a node behind 10 Mbit/s. Their repeats were refused at twenty other nodes: a late line takes a repeat once it is overdue there, and the library never asks a node twice.
The backlog now stays in the mempools, where it used to be poured into the graph, so lines are late for longer.

**Left.** The first burst after a stall overshoots by two or three seconds of work, since idle ledgers have not shown their speed. At 300 nodes `blip.json` still has 800,000 batches declined.
Of the carried actions, 8 to 12% are copies.
