# 401. The collector stays

**The problem.** A collection stops a node, which makes its witness late. Nearly all of a pause is copying the young part of the graph.

One real node of 300 at the peak, as in [400](400-what-a-node-of-300-costs.md); each line is a pair of runs made at the same time.

| | Pauses | Median, ms | Stopped | Cores | Replica's thread |
|---|---|---|---|---|---|
| **G1 with 1 GB young**, against generational Shenandoah | 21; 57 | 30; under 1 | 1.2%; 0 | 2.88; 3.09 | 0.403; 0.471 |
| **G1 with 1 GB young**, against 256 MB | 21; 81 | 29; 16 | 1.1%; 2.7% | 2.85; 2.87 | 0.428; 0.408 |

What that means for a whole network was simulated, with `Noise` and `Costs` changed for the purpose
(`sim --scenario peak --nodes 300 --peak-seconds 8`, seeds 1 and 2, at `4047c5d` as it was before a rebase):

| | p50 | p99 |
|---|---|---|
| 60 ms after every 10 s of work | 860, 877 | 1,229, 1,270 |
| 20 ms after every 2.5 s | 856, 868 | 1,204, 1,229 |
| next to no pauses, and 15% more for parents, messages, ticks and applying | 922, 971 | 1,319, 1,360 |

**The choice** is to leave G1 and its options alone. A collector without pauses takes more from the threads than it gives back. A small young generation
gained 25 to 40 ms in the model, but the model was too kind to it: it stops a node 1.3 times as long in all, and the real one 2.5 times.

The pauses on this machine were half as long as the simulator's. Those were left as they are, but for the tenth that 400 took off.
