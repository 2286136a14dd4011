# 691: Version 2 on three hundred real nodes

**The questions,** written before the run.

1. With the one-step rule, batch signatures and cells off the heap, the simulator gives a p99 of 725 ms on quiet hosts. What is it on real, shared machines, and which stage and which thread hold it? Version 1 simulated at 954 and took 2,146.
2. Does `crashes.json` still collapse there? Its mends have run only in the simulator and on four nodes.

One machine cannot say: 300 nodes at the peak take some 500 cores, and one real node among played ones does not set the beat. A hundred machines hid the late elections before, and two mends that passed at 31 nodes broke 300.
So it takes 300 nodes, two on each of 150 machines, for one run of each workload.

## The first run, at `c767f615`

That is `5fcd5ecd` before its rebase, without private reading and the release of sealed history. The machines had 8 cores (AMD EPYC, AVX-512) and 400 Mbit/s, at eight sites 20 to 160 ms apart and back, with 0.1% loss and packets of up to 60,000 bytes.
Eight client machines of 6 cores ran our own client, with 2 million members and 0.1 GB of posts. The hosts kept back 0.5, 1.8, 4.7 and 32% of the processor (p10, p50, p90, worst), which is less than in version 1's run.
So that run is no fair comparison: it had other machines, and the fixed client.

**The peak,** shortened to 25 s at 8,000 a second and 50 s at 40,000. All 2,221,975 actions got a receipt that verified. The final check was given 45 s, and did not finish.

| | p50 / p99, ms |
|---|---|
| 8,000 a second | 725 / 1,344 |
| 40,000 a second | **1,204 / 1,868** |
| The same, simulated on quiet and on busy hosts | 561 / 725, 643 / 1,049 |

| The median node's 2.5 cores | |
|---|---|
| The ledger: applier 0.39, its worker threads 0.20, disk and RocksDB 0.23, prefetch 0.10 | 0.93 |
| Signatures, of which it checked 55%, and the door's | 0.40 + 0.06 |
| The replica | 0.37 |
| The links | 0.30 |
| The API | 0.13 |
| Coding history, the collector, the compiler, the log | 0.08, 0.08, 0.07, 0.04 |

The median machine had 6.5 of its 8 cores busy, 1.5 of them with the test network's tunnels and the kernel. A round took 133 ms, and 30% of the elections were late. [611](611-the-beat-of-one-step-rounds.md#on-300-real-nodes) reads the figures.
In 22 seconds, summed over the client machines, one of them was full. The stages in `fleet merge`'s report are of no use here: nine actions in ten were repeated at other nodes, which time them from the middle.

**`crashes.json` collapsed again.** When the run was cut, 20 s after its load had ended, the clients' last lines had 2.63 million receipts and 841,000 actions given up, of 5.6 million. Three of the eight had fallen so far behind that their lines were over a minute old.

| Second | 28 | 58 | 98 | 123 | 148 |
|---|---|---|---|---|---|
| Nodes with over 20,000 inputs queued | 15 | 9 of 201 | 43 | 38 | 33 |
| Round | 542 | 553 | 674 | 803 | 884 |
| Position, thousands | 425 | 518 | 1,260 | 1,763 | 2,192 |

1. **Nodes that had fallen behind never came back,** some of them on idle hosts. The replica's thread spent 89% of its time in `tick`, going over some 10,000 buffered events and their parents, and 9% on its inputs.
   Nine of them were among the 201 that were not killed, so nothing was ordered for 45 s. The simulator cannot show this: it charges each tick the same.
2. **A round carried 4,400 actions from second 98 on,** fewer than at the healthy peak, while millions waited. Events were sized for rounds of 85 ms, and these took 240.

The first is mended in [623](../bugs/623-a-node-that-is-behind-never-caught-up.md), and the second in [611](611-the-beat-of-one-step-rounds.md), for rounds of up to twice the beat. **Neither mend has run on real machines.**
A next run needs over 45 s for its check, and client machines that a storm of retries does not fill.
