# 780: Three hundred real nodes again

## The first run

**The questions,** written before the run.

1. Do the two mends of [691](691-version-2-on-three-hundred-real-nodes.md) end the collapse of `crashes.json`, and what stands behind them? The simulator showed neither cause.
2. Why is the wait 725 / 1,344 ms even at 8,000 actions a second? Repeats spoilt the stages' figures. They are now left out of the sample.

One machine cannot say: the collapse has shown only among 300 real nodes, which take some 700 cores. One run answers both: `crashes.json` with 40 s more of healthy peak before its first fault, on 150 machines.

The set-up was that of 691, with client machines of 8 cores. The hosts kept back 0.4, 2.8, 4.7 and 21% of the processor (p10, p50, p90, worst). **It collapsed again.** The first client machine had given up 127,000 actions when its log ends, and the run was cut before any record was written.

| | 8,000 a second | 40,000 |
|---|---|---|
| The median node's cores | 1.9 | 2.66 |
| The median machine's, of 8 | 5.5 | 6.8 |
| A round, ms | 114 | 174 |
| In the mempool, p50 / p99 | 67 / 198 | 430 / 4,606 |
| Ordering | 475 / 788 | 933 / 1,993 |
| Applying | 36 / 139 | 775 / 9,039 |
| Certifying | 90 / 177 | 416 / 3,805 |

The livelock was gone. Behind it lay these:

1. **The healthy peak filled the machines.** Most of the cost was there at a fifth of the load already, so it goes with rounds, not actions. A machine handled 28,000 packets a second ([781](781-collectors-of-shares.md)).
2. **A ledger that lagged put its node out of the graph.** With 201 nodes left, three such nodes held all rounds up for 20 s, on idle machines.
3. **With 900 MB waiting, 22,000 actions a second were carried,** by nodes that used 1.5 cores. The window that releases actions swung between shut and wide open.
4. **Restarted nodes took 15 to 25 s to open,** and some 80 never caught up.
5. **Links were opened 1,000 to 6,000 times a second.**
6. **The runner was part of the load.** It read 335 KB of metrics from every node each second, and a third of its clients' thread went to choosing among 300 nodes.

## The second run

**The question,** written before the run. Each of those six now has a mend, and the simulator has been fitted to the first run. Do the machines have room at the peak now, and does the network come through the faults?
Every run so far has shown causes that the simulator had not, so only the same 300 real nodes can say. It is the same run again.

The hosts kept back 0.2, 2.1, 7.5 and 29%. **The healthy peak had a p99 of 1.2 s at the first client machine. That machine had given up nothing when the run was cut, but waits had reached 56 s,** and a backlog was still draining. No record was written.

| | 8,000 a second | 40,000 | With 99 killed |
|---|---|---|---|
| The median node's cores | 1.39 | 1.83 | 1.87 |
| A round, ms | 110 | 136 | 556 |
| In the mempool, p50 / p99 | 65 / 170 | 87 / 238 | 521 / 2,035 |
| Ordering | 449 / 578 | 530 / 782 | 2,481 / 2,990 |
| Applying | 19 / 68 | 61 / 317 | 213 / 490 |
| Certifying | 94 / 149 | 114 / 196 | 791 / 1,243 |

1. **With no seat to spare, long rounds made large events and blocks, and those made long rounds.** It held 42,000 a second, at a wait of 4.5 s.
2. **Restarted nodes replayed at 45,000 to 75,000 actions a second, against 40,000 new ones.** They were only 88 blocks behind, so they took no snapshot, and needed over a minute. The next two faults then left fewer than 201 ledgers.
3. **The slowed nodes did not recover.** Their links stayed full, while they applied half of the load.
4. **The runner's one thread was full** at seven retries an action, and its own lines came up to 12 s late.

A dozen nodes each ran other options, beside 43 as shipped:

| | Cores | An event's making until its block is signed, p50 / p90 | Open after a restart, s |
|---|---|---|---|
| G1, 4 GB | 1.87 | 578 / 714 | 22 |
| G1, 2.5 GB | 1.90 | 578 / 707 | 19 |
| Generational Shenandoah | 2.08 | 580 / 724 | 25 |
| ZGC | 2.10 | 584 / 718 | 37 |

## The third run

**The questions,** written before the run.

1. Those four causes now have mends. Does `crashes.json`, as it is written, give nothing up, and at what wait? The simulator has no queue that overflows, which lay behind the first.
2. What are the peak's figures over all client machines, and does a check that runs to its end find every promise kept? None has ended at this size.
3. Do 99 real liars cost what the simulator says? `liars.json` has not run on real machines under the one-step rule.

At `1879f82b`. The hosts kept back 0.2, 1.2, 5.1 and 10%, which is the least of the three runs.

| | 8,000 a second | 40,000, for 50 s | With 99 killed |
|---|---|---|---|
| **The wait, p50 / p99** | 619 / 897 | **766 / 1,081** | a p99 of 1.3 to 2.3 s, by the second |
| A round, ms | 100 | 112, and 9% of elections late | 184 |
| In the mempool | | 77 / 198 | 109 / 390 |
| Ordering | | 458 / 747 | 835 / 1,445 |
| Applying | | 53 / 197 | 79 / 269 |
| Certifying | | 95 / 181 | 270 / 595 |

The median node took 1.83 cores: the replica 0.38, applying 0.46, the links 0.28, signatures 0.25, the disk 0.18, the door 0.13, the JVM 0.13.

**`crashes.json` gave up none of 5,605,051 actions, with 1,720 / 21,627 ms,** and 50.6 s at most. The nodes of the two machines that had lost over 8% were put among the killed. Each client machine ran two shares, and still sent 1.5 million retries over a second late.

| Second | | p99, s |
|---|---|---|
| 30 | 99 are killed | 2.3, falling to 1.4 |
| 60 | They are started. Most open at 75 to 80 | 3.3 by second 90 |
| 100 | 60 are paused, while 73 others are still over 64 blocks behind. **No block is certified for about 10 s** | 24 |
| 125 | 60 are slowed, with 960 MB waiting. It drains at 20,000 to 62,000 actions a second | 28, falling to 8 |
| 150 | The load falls. The slowed nodes need until 190 | 2 |

So the wait is that of a return. One node's snapshot of 135 MB took 15 s and loading it 7 more, and it was then 119 blocks behind again. Next: open sooner, patch a snapshot into the cells in memory, and give replaying more room.
All 300 served the final position at second 226. But the report has no time for a paused node that had not yet filled in what it skipped.

**No check ended whole.** The first share also fetches 100 statements, the busiest treasury's among them, and 70 s were not enough. At the peak the other seven ended, and found nothing.
In `crashes.json` the runner waited 45 s for returning nodes first, and was stopped while it read the order.

**The records of `liars.json` were lost:** the machines were given up before they had been copied. The log of the largest of 16 shares has all 846,739 receipts, at 983 / 2,933 ms, and 201 honest nodes at the final position.
Its p99 was 3.0 s by second 40, while only the 24 forgers lied. Those are the place to look.

## Older runs on such machines

| Workload | Commit | p50 / p99 | Aim for p99 | |
|---|---|---|---|---|
| `liars.json`: 99 liars | `1707b48` | 1,090 / 3,572 | 5,000 | |
| `payroll.json`: 2 million paid, one signature each | `01928fc` | 832 / 1,417 | 2,000 | all paid in 65 s |

**On 100 such machines,** one node each:

| Workload | Commit | p50 / p99 | Worst co-op's p99 | |
|---|---|---|---|---|
| `peak.json` | `d0bac26` | 672 / 926 | 1,409 | `b8db2d5` had 774 / 1,024 and 1,278 on the same machines |
| `bulk-payroll.json`: 2 million paid in batches | `29ceb72b` | 553 / 1,819 | 2,720 | all paid in 14.8 s. The aim for others' p99 is 1,500: **missed** |
