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

At `b260abcf`, real, one run each, with two million members and 1 GB of state. The hosts were other ones, and as bad: the worst tenth lost 37 to 41% of their processors, and one 61%. The limit is as above.

| ms | `crashes.json`: typical | Slowest 1% | `liars.json`: typical | Slowest 1% |
|---|---|---|---|---|
| **The wait** | **1,491** (was 14,221) | **12,780** (was 41,419) | **766** | **2,179** |
| Times the limit of 184 / 210 | 8.1 | 61 | 4.2 | 10 |
| in the mempool | 157 | 9,864 | 68 | 522 |
| ordering | 983 | 6,688 | 467 | 1,121 |
| applying | 7 | 1,421 | 26 | 534 |
| certifying | 258 | 1,128 | 128 | 399 |
| answering | 15 | 543 | 12 | 191 |
| The first 20 s, healthy at 8,000 a second | 602 | 1,172 | 623 | 1,004 |

| When the nodes had finished | Half | 90% | The last | The last were last for |
|---|---|---|---|---|
| Healthy, seconds 4 to 8 of the peak: a node's mean event is ordered, ms | 465 | 569 | 3,270 | a host that kept 40 to 48% |
| is certified | 611 | 967 | 3,950 | its ledger, mostly on such a host |
| With 201 up and no backlog: ordered | 1,175 | 1,180 | 2,250 | a throttled host, for which all wait in every round |
| certified | 1,679 | 1,718 | 9,047 | its own ledger, for which nobody else waits any more |
| With 60 links slowed: ordered | 1,003 | 4,610 | 19,993 | the fault |
| The 81 that were restarted and not paused: vote, s | 11 (was 18) | 15 (30) | 35 (47) | not examined |
| have opened | 14 (9) | 23 (18) | 43 (29) | the state now loads beside the graph |
| answer clients, within 40 blocks of the others | 40 (86) | 84 (156) | 148 (189) | not examined; the other two faults fell into this time |
| The 42 that were only paused answer, s after it | 9 | 33 | 65 | likewise |

| What the machines did, % | Computing | In the kernel | Waiting for the disk | Idle | Taken by the host | The replica's thread, ms a second: running, and waiting for a core |
|---|---|---|---|---|---|---|
| Healthy, the better 90% | 45 | 19 | 0.3 | 26 | 9 | 354, 162 |
| Healthy, the worst tenth | 41 | 15 | 0.3 | 7 | **37** | 382, 324 |
| With 201 up, the better 90% | 35 | 14 | 0.2 | **46** | 5 | 159, 66 |
| With 201 up, the worst tenth | 31 | 14 | 0.4 | 17 | **38** | 185, 193 |

A median node took 2.0 cores at the healthy peak, and 1.5 with 201 up.

### What changed, and what stands in the way

**201 nodes now carry the peak.** They drained their backlog at 80,000 actions a second, where they had carried 33,000. Rounds then took 389 ms for 705, and certifying 500 for 860. The pause of 60 stopped nothing.
The changes ran together, so only the simulator says what each gains. `liars.json` meets its 2.5 s, and its rounds were slowest (212 ms) in the seconds after the first forks.

1. **The p99 of `crashes.json` is one freeze of about 8 s, by one node.** Its host kept 61%, which left it about a core. It had dropped out of the graph before the kill, and followed blocks. Then it was the 201st. It pulled
   some 8,900 events, 36 MB of gossip in the worst 4 s, got 5,800 twice, and shed 301 messages. Its replica's thread ran for only a quarter to two fifths of that time. Meanwhile its ledger went on applying 35,000 to 42,000 actions
   a second, which nobody needed. The simulator had said 2 to 3 s. Levers, none tried: a needed node stops its ledger and its fetching of blocks until it has voted; a starved node gives up its ledger before it gives up the graph;
   it votes from the names of events, before their payloads have come. 8 s of 40,000 are 6% of the run's actions, so the freeze must be under about 1.5 s for the p99 to leave it.
2. **Without the freeze, a bare supermajority is still near 2.5 s at the median:** 0.66 in the mempool, 1.3 ordering and 0.5 certifying, as means of the median node. The machines are half idle. A round waits 166 ms for its last source,
   beyond the 200 that the nodes want. The nodes wanted the longest allowed, probably since certificates lag by more than 400 ms, which here is no sign of a lagging ledger. That should be tried first.
3. **Members of throttled nodes wait for that node's ledger:** up to 6.7 s as a node's mean.
4. **Healthy, the machines are three quarters busy,** and [no piece of the cost is large](v4-a-starved-node.md). Priorities cut the replica's wait for a core by a quarter at most, on other hosts.

Nothing was given up, every receipt was verified, and no runner was a bottleneck. **The final checks did not end,** so the promises that need the final order were not checked at this size.

### What went wrong in the running

The machines cost 539 core-hours, and 190 of them bought nothing. The first timetable left 55 s for the start. Copying the timetable sent the whole build again, and a first start read its founding state for 16 s, so the clients gave up.
The script then deleted their workload, which I noticed only after a second run without load. So the run with ten million members was dropped, and the checks got 40 and 13 s. Send a timetable by itself, allow 130 s from founding
to load, and read a client's log before the load begins. The run without load did show 99 nodes restarting into an idle network: half of them served within 20 s.

## The third table

**The questions,** written before the run. The freeze had a cause that [a real process has shown](v4-a-starved-node-is-needed.md), and so had [the long rounds](v4-what-a-round-waits-for.md) in the pause. Both were mended, but the simulator had missed them.

1. How long is the freeze now, among 300 real nodes on throttled hosts, and what is the p99 of `crashes.json`?
2. Do the final checks pass at this size? They have never all ended.
3. What does version 3 do on the same machines? Its 7.3 s came from better hosts.
4. What are the waits of the last code with ten million members, and with liars?

The last throttled host of 201 decides the first, so fewer machines cannot answer it. They are as before, for one run of each.

At `05bcfe97`, real, one run each, with 1 GB of state and packets of up to 60,000 bytes. During the kill the worst tenth of the hosts kept 46% of their processors, against 38% the last time. The limit is 184 / 210 ms, as above.

| p50 / p99, ms | `crashes.json` | The same at `876a4b42` | `liars.json` | Ten million members |
|---|---|---|---|---|
| **The wait** | **1,384 / 11,928** | 31,064 / 69,730 | **856 / 2,687** | **774 / 1,368** |
| The time before, on other hosts | 1,491 / 12,780 | | 766 / 2,179 | 905 / 1,573 |
| in the mempool | 146 / 9,309 | 8,493 / given up | 74 / 645 | 70 / 230 |
| ordering | 721 / 7,764 | 2,562 / 24,957 | 468 / 1,245 | 462 / 788 |
| applying | 8 / 2,904 | 12 / 9,065 | 53 / 987 | 8 / 808 |
| certifying | 448 / 2,919 | 1,931 / 18,020 | 168 / 628 | 132 / 354 |
| answering | 22 / 567 | 53 / 1,687 | 9 / 227 | 20 / 174 |
| Cores of the median and the busiest node | 1.88; 2.55 | 2.00; 2.46 | 2.01; 2.81 | 2.09; 2.69 |
| Given up | 0 | 7,941 | 0 | 0 |
| The final checks | **All eight ended, and passed** | Cut short | Cut short | Cut short |

| `crashes.json`, seconds | Receipts a second | A round, and its wait for the last source, ms | The worst second's p99 | Machines idle, %: the better 90%, and the worst tenth |
|---|---|---|---|---|
| 20 to 29, healthy | 40,000 | 115; 3 | 1,343 | |
| 30 to 36, after the kill | 0 to 9,000 | 1,100; 900 | 11,796 | 45; 15 |
| 48 to 55, with 201 up | 40,000 to 65,000 | 413 to 647; 185 to 422 | 4,521 | |
| 59 to 66, as the 99 start | 0 to 24,000 | up to 4,750; 4,520 | 17,170 | 28; 11 |
| 100 to 115, 60 paused | 23,000 to 60,000 | 139 to 204; under 10 | 4,816 | |
| 136 to 150, 60 slowed | 37,000 to 43,000 | 122 to 158; under 22 | 2,097 | |

### What stands in the way

1. **The freeze was not cured.** We expected 2 to 3 s from one real process, and the simulator gave a p99 of 2,392 ms. Rounds now crawl after the kill where they stood still, but receipts are as late. The simulator's hosts are still too kind, and
   one starved node beside played peers is not a dozen of them that wait for each other.
2. **A second freeze came when the 99 started,** and it makes the worst seconds. Each starting node shares its machine with another, so it may be this layout's doing, or the links that 99 nodes open at once. It was not examined.
   The run before had none there. Nor is it known whether one of the changes in between brought it.
3. **The pause and the slowing are nearly mended:** rounds stayed under 210 ms in both. The slowing was inflicted 11 s late in both versions' runs, so only 14 of its 20 s fell into the peak.
4. **Returning nodes catch up slowly.** A tenth of all nodes were over 100 blocks behind from second 84 to 140, and again later.
5. **`liars.json` now misses its 2.5 s,** which it had met. One run on other hosts cannot tell a regression from the hosts. The clients' machines were full for 2 s of it, and a bottleneck in version 3's run.

All of these come back to a node's cost: it needs two cores, and the worst hosts leave it about that. The machines cost 720 core-hours, of which 90 went into packing the logs at the end.
