# 720. A simulator that waits for cores

**The problem.** At `c767f615` the peak on 300 real nodes had a p50 / p99 of 1,204 / 1,868 ms, and `--hosts busy` said 643 / 1,049 ([691](691-version-2-on-three-hundred-real-nodes.md)). No metric said why a round took 133 ms.

**What was missing.**

- Half of the ledger: the threads that hash and fetch ahead beside the applier.
- The kernel and the tunnels were a constant 0.65 core. They cost by the packet, so a quicker beat was free.
- A thread that woke got a core at once. On a machine with seven of eight cores busy it waits, and an event wakes about eight threads between two replicas.
  So the median trip was 1 ms over the quickest, against 35 on real machines, and elections were seldom late.

A wake-up now takes 6 ms times the square of the machine's load, on average. That figure was a guess from the real delays, and was not changed after the first run.

| The peak at 300 nodes, the pacing of `03dea6fc`; one run each | Real | Busy hosts, before | Now, with that run's costs |
|---|---|---|---|
| p50 / p99, ms | 1,204 / 1,868 | 643 / 1,049 | 1,008 / 1,499 |
| A round, ms | 133 | 98 | 129 |
| Late elections | 30% | | 24% |
| A trip beyond the quickest: p50, p90, p99 (real: version 1) | 35, 122, 443 | | 19, 118, 424 |
| From signing to pushing, likewise | 8, 24, 104 | | 12, 30, 126 |
| The median node's cores | 2.5 | 1.5 | 2.05 |

That run's costs, in µs: 8.5 to apply an action, 7.5 beside it and 8 to store it; 15 for its signature; 18 for a message on the links and 15 on the replica; 100 for a tick and for a request; a pause after every 5 s of work.
It charged the kernel 55 for each message. Messages of one moment now share a packet of 85.

**Still too kind by a fifth.** The compiler, the collector's own threads and the neighbour on the same machine are left out. A tick still costs a constant, so a replica that searches too much ([623](../bugs/623-a-node-that-is-behind-never-caught-up.md)) does not show.
The simulator shows the swinging window and the bouncing forwards of [721](721-a-release-rate-without-memory.md), but no run of it collapsed as the real ones did.

`Spans` gives real nodes and the simulator the same histograms, so the next fit needs no trace.

The applier now takes 6.3 µs an action on a quiet machine, and is still charged 6. Most runs of [723](723-a-push-overflowed-the-uplink.md) charged 6.6. That also changed the timing of scripted tests,
and `HoardsTest.theOnlyHolderOfAHoardRefersItsPeersToEachOther` then went on without any referral, so it was undone. That test reaches its path only narrowly.
