# The collector stays, again

**The problem.** With 201 of 300 nodes up, every round waits for every node. Among real ones G1 made 80 pauses a second (29 ms at the median, 116 at p99), so every round met some.
The aim was to be rid of them. **It is missed:** G1 and its options are as they were. All figures are real.

## Collectors without pauses

One node of 300 among played ones, with 4 cores and a heap of 4,500 MB, over 34 s of `peak.json`. *Throttled* means that a real-time thread took 45% of each core, in stalls of 8 to 32 ms.

| Collector | Stopped, ms in all | The longest stop | Throttled: in all | The longest |
|---|---|---|---|---|
| G1, a quarter young | 611 | 59 | 753; 630 | 106; 110 |
| G1, 300 MB young | 1,058 | 38 | 1,450 | 51 |
| Shenandoah | 8 | 1 | 72 | 17 |
| Generational Shenandoah | 40; 9 | 8; 2 | 48; 69 | 15; 30 |
| ZGC | 25 | 9 | | |

The load generator had 12 cores, and collapsed in nine of the twelve runs: all but Shenandoah's two, and the throttled one with 300 MB. So those nine show pauses under a smaller load, and no waits or cores. Why it collapsed was not found.

On that Shenandoah became the default, in `3e0bbd83c`. **That was too early:** no run had compared its processor time with G1's.

| What it cost | G1 | Shenandoah | Generational |
|---|---|---|---|
| 300 nodes, 30 of them throttled, one run each: the collector's cores with 201 up | 0.08 | 0.18 | |
| The applier's | 0.31 | 0.34 | |
| Pauses, ms | 134 a second: 28 at the median, 143 at p99 | 14 degenerated or full ones in the run, of up to 858 | |
| Rounds with 201 up, ms | 330 to 500 | 270 to 420 | |
| Four nodes in `overload.json`, one commit, in turn: thousands a second at 120,000 | 71; 53* | 53; 55; 47* | 58 |
| The p99 of its first 50 s, in seconds | 8.7; 12.6* | 13.8; 13.1; 15.2* | 12.3 |
| Replaying 1.6 million actions side by side, core-seconds | 25.9; 23.5; 23.9 | 29.6; 26.0; 27.4 | 35.9, beside 29.4 |

\* The host stole time. The run of 300 with Shenandoah had other changes too, so its shorter rounds may not be the collector's.

**The choice** is G1 (`77dce9f51`). Shenandoah takes its tenth from the very nodes that have none to spare, and when it falls behind it stops one for longer than G1 does. More free room and a second thread might prevent
that, for yet more processor time. They were not tried. Choosing the collector by the network's size was not built, since the JVM starts before the roster is read.

## What survives

An agent sampled allocations, and looked which had outlived the next collection. At 24,000 actions a second that was 530,000 objects and 175 MB, large arrays that are never copied included.

- **The graph** is over half of the objects: some 30 for each event.
- **Decoded actions** that wait for their round have six each. Long rounds multiply them: with blocks of 14,000, they are 320,000 of the ledger's 520,000.
- **Most bytes** are flat arrays that wait for a checkpoint, or the history coder's.

| Tried | Result |
|---|---|
| An action in three objects, with its id and key made on demand (`90a995243`) | The ledger's survivors fell to 340,000. But one node of 300 at the peak stopped for 215, 218 and 211 ms in 30 s, against 224, 208 and 187. Its median pause was 21 ms, against 25, 23 and 19, and the garbage brought one more. Removed |
| Regions of 1 MB, so that a block's arrays are never copied | 78 MB copied for 140, and pauses of 278 ms for 227, in one pair. Bytes are not what costs |
| Half the young generation, 560 MB, in six pairs | The median pause is 13 to 17 ms for 19 to 25, and the longest 20 to 26 for 26 to 35. They come twice as often, for 0.01 core more |

The last may be a gain with no seat to spare, since a round waits only for the longest. But with long rounds most survivors are in flight, whatever the size. Only 300 real nodes can tell, so it is not the default.

**Left.** Many of the longest real pauses, of 200 to 500 ms, are the first three of a node that has just started. Probably they promote into memory that is not touched yet. A remark takes as long as a young pause.
