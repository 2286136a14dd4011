# A collector without pauses

**The problem.** With 201 of 300 nodes up, every round waits for every node. Among real ones G1 made 80 pauses a second (29 ms at the median, 116 at p99), so every round met some.

Real: one node of 300 among played ones, with 4 cores and a heap of 4,500 MB, over 34 s of `peak.json`. *Throttled* means that a real-time thread took 45% of each core, in stalls of 8 to 32 ms.

| Collector | Stopped, ms in all | The longest stop | Throttled: in all | The longest |
|---|---|---|---|---|
| G1, a quarter young | 611 | 59 | 753; 630 | 106; 110 |
| G1, 300 MB young | 1,058 | 38 | 1,450 | 51 |
| **Shenandoah** | 8 | 1 | 72 | 17 |
| Generational Shenandoah | 40; 9 | 8; 2 | 48; 69 | 15; 30 |
| ZGC | 25 | 9 | | |

The load generator collapsed in nine of the twelve runs: all but Shenandoah's two, and the throttled one with 300 MB. Those show pauses at a smaller load, and no waits.
