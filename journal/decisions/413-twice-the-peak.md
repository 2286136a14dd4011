# 413. Twice the peak, and a gentler pay run

## 80,000 a second

The first run at 300 simulated nodes (`b262b773`, a peak of 8 s) had a p99 of 2,114 ms. Nearly all of that tail was the busiest node's: its link was full, and its members got their receipts by retrying elsewhere.

**That was the simulator's mistake.** It charged 1,580 bytes for a receipt and a read, though a shared connection sends differences ([333](333-a-proxy-that-fell-behind.md)). One real node with the busiest co-op's clients
sent them 30.1 Mbit/s for about 4,400 actions a second, which is 855 bytes (`peak.json --nodes 300 --real-nodes 1 --node-cores 4 --state-gb 0.02 --time-factor 0.2`). Charged so, the same replica had 1,827 ms.
**So the aim is met by a corrected model, and not by a faster node.** Members with devices get no differences, and their busiest node would be full unless the library spreads them.

| What was weighed | |
|---|---|
| Slowing events only above 90% of the processor, not 75% | p99 1,778 against 1,827, with more checked and sent again. Left alone. |
| A table of the hashes that a stream has had | About a third off the busiest node's replies, by arithmetic. Not built, since its link no longer limits. |
| Fewer checks | The floor is 34% of all signatures, 1.3 cores at this rate. No library checks in batches. |

The limit is now the median node's processor: 3.4 of 4 cores at 80,000, which stretches rounds to 400 ms. [795](795-the-benchmarks-up-to-34531005.md#the-highest-rate) has the plot.

## The pay run

On 100 real nodes other members had a p99 of 2.1 s. The simulator shows the same when applying is half as slow again: `--workload workloads/bulk-payroll.json --nodes 100 --time-factor 0.5 --apply-micros 9`, one seed.

| In flight | All paid, s | Others' p99, ms |
|---|---|---|
| a tenth of the run | 12.6 | 1,737 |
| a fifteenth | 14.7 | 1,057 |
| a twentieth | 17.4 | 1,016 |

A fixed fifteenth took 9.4 s in `scenarios/bulk-payroll.txt`, whose limit is 7.9. So **the window follows the last receipt's wait, between a tenth and a fifteenth.** With `--apply-micros 11` that gives 16.4 s and 1,769 ms:
the slowest nodes cannot apply 120,000 rows a second, and their own members wait. No window helps with that within 20 s.

A profile of four real nodes showed the applier decoding payees one by one, for a seventh of its time. They are now decoded side by side, as signers are. That was not measured by itself.

**On 100 real nodes** (`29ceb72b`) all were paid in 14.8 s, and others had a p99 of 1,819: **still a miss.** For nine seconds it stood at the clients' retry of 2 s, as it does in the simulator when the slowest nodes lag.
Pausing small runs, so that they do not all end in the first half, changed nothing there (1,737 against 1,712), and was not committed.
At twice the peak those machines receipted only about 54,000 a second. Their applier was starved, and the simulator charges neither for statements' lines nor for tunnels.
