# The capacity of four nodes

**The question.** Does version 4 hold 1.8 times version 3's rate, and three times Hiero's? No: 1.4 times, and about 1.8.

All figures are real, from three runs each, in turn, on an otherwise idle AMD EPYC of 32 cores. Other machines of its kind had only AVX2. Both of our versions ran under the runner of `dc48c231`, which was no bottleneck:
`bench --release … --nodes 4 --node-cores 4 --state-gb 0.1 --client library`, on `peak.json` with the peak's mix throughout, 8 s at 8,000 a second and then steps of 6 s. So capacity here is not held for a minute. Every promise was kept.
Hiero 0.76.1 ran with its defaults on 16 cores, as in [885](885-four-nodes-beside-older-versions-and-hiero.md). The first version did not run.

| p99 in ms, by thousands offered | 30 | 40 | 50 | 60 | 70 | 80 |
|---|---|---|---|---|---|---|
| `dc48c231` | 165; 173; 173 | | 240; 242; 266 | 266; 369; 342 | 375; 297; 406 | 2,621; 4,129; 5,210 |
| `876a4b42` | 291; 244; 255 | 226; 313; 270 | 494; 750; 1,073 | 2,687; 1,360; 1,278 | 4,358; 3,162; 1,401 | |
| Hiero | 838; 700; 486 | 700; 1,789; 571 | 1,293; 1,276; 1,175 | | | |

Hiero's first run had 1,390 at 20,000. At 80,000 to 100,000, version 4 carried 62,000 to 76,000. Its busiest node then spent 1.25 cores on taking in and checking signatures, 0.57 on applying and 0.45 on the clients' sockets.
