# Where the time goes, on 300 real nodes

**The questions,** written before the run.

1. At the full size, 300 nodes and ten million members, how far is the wait from the least that the links allow, and in which phase is the rest spent? Are the machines busy, or do they wait, and for what?
2. In `crashes.json`, when are half, 90% and all of the restarted nodes back, and why are the last ones last?
3. How long do rented hosts stall? The simulator's floor rests on a guess.

One machine cannot say. Version 4 and default checking have never run among 300 real nodes, which take some 700 cores. A hundred machines have hidden late elections before, and every run at this size
has shown causes that the simulator had not. So it is 150 machines with two nodes each, and eight for clients, for one run of each workload.

## The first table, at `632a5206`

All figures are real, from one run each, with our library and default settings. The machines (AMD EPYC, 8 cores, 400 Mbit/s for two nodes) stood at eight sites 20 to 160 ms apart and back, with 0.1% loss and packets of
up to 60,000 bytes. **The state was 1 GB and not 50,** since such a machine has 32 GB of disk, and memory was not limited: a node took 6.6 GB. A probe on each machine read the kernel's counters, each thread's time
on and waiting for a processor, and the nodes' metrics. It died on a NaN: at once in the first run, and on three quarters of the machines during the second. So the middle rows are from the healthy peak of
`crashes.json`, with two million members.

**The limit** is that of any protocol which survives a third of liars: the action goes to all nodes, and two supermajorities answer in turn. Over these links, with free processors, that is 164 ms at the median and
190 at p99 (calculated from the table of round trips), and a client adds 20 to reach its node and back. Our own five steps would need 408 and 452.

| | Typical | Slowest 1% | Against the limit of 184 / 210 |
|---|---|---|---|
| **Ten million members at 40,000 a second,** ms | **905** | **1,573** | 4.9 and 7.5 times |
| in the mempool | 88 | 302 | |
| ordering | 565 | 1,003 | |
| applying | 8 | 233 | |
| certifying | 131 | 245 | |
| answering | 13 | 148 | |
| **`crashes.json`** | **14,221** | **41,419** | 77 and 197 times |

| When the nodes had finished | Half | 90% | The last | The last were last for |
|---|---|---|---|---|
| Healthy: a node's typical event is pushed, ms after its making | 7 | 28 | 162 | a throttled host |
| is ordered | 443 | 566 | 1,321 | the same: its peers' events wait for its replica's thread |
| is applied and signed | 458 | 621 | 1,486 | the same |
| is certified | 564 | 692 | 1,432 | the same. The last took certificates from others |
| The first start with ten million members, s | 40 | 56 | 95 | the same; nearly all of it loads the ledger |
| The 99 restarted nodes have opened, s | 9 | 18 | 29 | the same |
| vote | 18 | 30 | 47 | the same, and a snapshot |
| serve (92 of them had by the end) | 86 | 156 | 189 | they replayed more slowly than the backlog drained |

| What the machines did, % of their processors | Computing | In the kernel, mostly sending, with the test's tunnels | Waiting for the disk | Idle | Taken by the host | The replica's thread, ms a second: running, and waiting for a core |
|---|---|---|---|---|---|---|
| Healthy, the better 90% | 42 | 18 | 0.3 | 33 | 6 | 325, 217 |
| Healthy, the worst tenth | 35 | 13 | 0.2 | 11 | **40** | 350, 396 |
| With 201 up, the better 90% | 23 | 11 | 0.1 | **58** | 9 | 152, 95 |
| With 201 up, the worst tenth | 25 | 11 | 0.2 | 21 | **44** | 155, 263 |

Links carried 46 of their 200 Mbit/s, and a sync took 0.1 to 0.6 ms. Idle time is waiting for others: with 201 up, 481 ms of each round of 705 went by until the last source had come.

### What it shows

**Hosts do not stall, they are throttled.** Of 47,768 stalls of over 8 ms, half lasted under 11 ms, 99% under 39, and the longest 122. But a tenth of the hosts kept 40% of the processor for minutes, and the worst 58%.
That leaves a node 1.3 to 1.8 cores for 1.8 of work. The guess of rare stalls of 400 ms was wrong, and so the simulator's 3.1 to 3.7 s with a third down were far too kind. Earlier runs had better hosts (4.5% at p90), so
this one does not say that version 4 is worse than the 7.3 s of [880](880-three-hundred-real-nodes-after-quick-returns.md). It is the bad day that the target asks for.

1. **The kill froze ordering for 12 s.** Two nodes on the worst host had dropped out of the graph, and were now needed. Each had to pull 7,000 events, on a thread that waited for a core longer than it ran.
2. **With 201 up the network carried 33,000 actions a second of 40,000,** on idle machines. Rounds took 700 ms, and an event holds only some 140 actions. Clients were told `overloaded` 6.2 million times.
3. **The backlog then kept rounds long,** at 25,000 actions each, until second 160. It drained at 60,000 a second.
4. **Returning nodes replayed 30,000 to 55,000 a second,** while they also took and checked the gossip. So they did not gain until the load fell.
5. **Certificates waited for the slowest ledger:** 860 ms with 201 up, and 10 s when 60 more were paused.

So healthy, the machines are busy and the tail is the throttled tenth: give each less to do, and the ordering threads first. Under faults they wait: change how they coordinate.

Nothing was given up, and no answer was wrong. In `crashes.json` six of the eight final checks ended and found nothing, and the generator was a bottleneck in the storm of retries. With ten million members no check ended in
its 60 s. The machines cost 349 core-hours.

## The second table

**The questions,** written before the run. Countersigning, the vote for all sources, events sized for long rounds, outlines and thread priorities have each been tried only in the simulator or among a few nodes, and the simulator
had missed the collapse above. Do 201 real nodes now carry the peak? Where does the time go then, and with liars, which version 4 has never met at this size? The machines are as before.
