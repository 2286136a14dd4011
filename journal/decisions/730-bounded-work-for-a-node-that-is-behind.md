# 730. Bounded work for a node that is behind

**The problem.** [623](../bugs/623-a-node-that-is-behind-never-caught-up.md) made one livelock cheaper, but sweeps still grew with the buffer, and one queue held a node's own syncs behind 100,000 messages.
A second run on 300 real nodes, with 623 and the turns below, had no livelock. It showed two other faults.

1. **Pulls went by the ledger's lag.** A node whose ledger was 64 blocks behind pulled nothing, though its graph was at the front. One missing parent then put it out: two nodes sat on 21,000 waiting events, and pulled none for 15 s.
   When 99 were killed they were needed, and no round ended for 20 s. Why that parent was missing is not known. Links broke often, and gossip was already shed.
2. **Slow nodes pulled without end.** The 60 at 50 Mbit/s and 300 ms asked for 456,000 events a second, three times all that were made, and were sent 426,000. What they lacked stood in the same queue as the answers.

## What was built

| | |
|---|---|
| Turns | Each peer has its queue, and the node's own threads have every second turn. So a flood delays only its sender |
| Shedding | Of a queue of 5,000, gossip that has waited 2 s is dropped |
| Budgets | A tick admits 1,024 waiting events and starts 128 pulls. A sweep looks at the next 2,000 of each kind. Holders pass down through a queue, where all were sorted |
| Flat tables | for waiting, missing and pruned events, of which the floor drops a row |
| Names | An event that comes below the floor leaves its hash. Those above it were pulled in full for that, from peers that had pruned them |
| Patience | A pushed event that names over a third of unknown parents waits 100 ms for them, not 10 |
| `PullRation` | [PEERS.md](../../docs/ARCHITECTURE.md#catching-up) has the rule |

`AdmissionBenchmark.measureWhileBehind`, on a crowded machine, takes 46 to 53 µs for each event and makes 2,210 pulls. In 623 it took 101 to 104 and made 43,000. The parts were not measured apart, and a first gap was still rationed then.

## A real process

    ./commons bench PEAK.json --nodes 300 --real-nodes 1 --wan --rate-factor 0.05 --member-factor 0.05 --state-gb 0.01 --client library

A script stopped the node by signal, and read its metrics every 0.8 s. **The node and the 299 played ones shared four cores with other work,** so the node got about one, and the played ones made 1 to 8 rounds a second.
It is one run each, and the counts say more than the times. "After" is without the last two mends below.

| Seconds until it is at the front again; pulls; longest queue | Before, `03dea6fc` | After |
|---|---|---|
| Paused for 1 s | 2.7; 1,100; 3,400 | 1.7; 360; 1 |
| for 4 s | 6.0; 5,100; 27,000 | 5.4; 1,300; 18,000 |
| for 15 s, so that its links are closed | 7.2; 14,800; 22,000 | **9.5 to 11.6**; 6,700; 23,000 |
| Given 5% of the time, for 12 s | 8.3; 15,500; 40,000 | 7.4; 5,400; 8,800 |

It always came back, but **not within the two seconds that were the aim.** With one core, reading the links' backlog alone took two to four.

## Wrong guesses

- **That age alone makes gossip stale.** A pause catches a few hundred messages in the queue. Dropping those left holes under all that waited in the sockets. Hence the length of 5,000.
- **That pulling a gap gains little,** since blocks carry the floor past it anyway. In `wake` at 150 simulated nodes and a tenth of the rate, one run each, the 30 voted after 2.2 s with the ration and 1.1 s without,
  for 58,000 and 103,000 pulls. So the first depth of a gap is now free, and only a node that stays behind is rationed.

Not built: leaving events far above the graph unread until it reaches them. A node must pull what liars or a cut link keep from it as that happens, or it never gets ahead of the floor.
Nor a signal of the queue's length to the replica. Late echoes say the same, and also cover the sockets and the link.

**Tests.** `FallingBehindTest`, `LaggingLedgerTest`, `ReplicaInputsTest` and `ReplicaLoopTest`.

**What is still not bounded by a constant.** A jump of the floor drops all rows below it in one tick, once for each event. Polls look through all forks that lack a permit.
A waking node also makes a few events in rounds that are over, since it takes its pause for a stuck round.
