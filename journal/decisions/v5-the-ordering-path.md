# The ordering path, for a starved thread

**The problem.** On 300 real nodes the replica's thread took 0.31 to 0.35 core, and the worst hosts [give a thread about 0.4](v4-a-starved-node-is-needed.md). The aim was to halve it, and the links' thread after it.
**That was missed.** Among played peers the replica's thread is a good third cheaper, on 300 real nodes a sixth, and the links' thread is unchanged. Most of the gain is work that moved to another thread.

**The method.** One real node on four cores among 299 played peers, at 40,000 actions a second. Its threads' processor time was read from second 30 to 43. From second 46 it was stopped for 70% of the time, and at 57 the 99 spare peers died.

    ReturnBenchmark WORKLOAD --nodes 300 --node-heap-mb 3072 --node-cores 4 --dir FOLDER --stolen 0.7 --stolen-from 46 --needed-at 57

The workload is `needed.json` with a peak of 68 s. Three builds ran side by side on an otherwise idle AMD EPYC, three times, all with G1. Compare only runs that stand in the same place of a cell, and in the same table. All are real.

| µs an event | The replica's thread | Links | Pairings | The longest time without a block, ms |
|---|---|---|---|---|
| Before (`1c23cc734`) | 95; 91; 87 | 98; 98; 92 | | 4,360; 1,190; 1,958 |
| With 1 | 102; 65; 65 | 115; 100; 98 | 31; 27; 27 | 933; 412; 359 |
| With 1 and 2 | 69; 54; 53 | 109; 100; 96 | 29; 25; 25 | 395; 384; 371 |

In the first run the two later builds' played peers made only 1,600 and 1,800 events a second, for 2,500.

| µs an event | The replica's thread | Links | Pairings | The longest time without a block, ms |
|---|---|---|---|---|
| Before | 101; 80; 105 | 106; 86; 110 | | 1,733; 2,475; 1,884 |
| With 1 to 5 | 58; 51; 68 | 101; 86; 115 | 27; 25; 31 | 356; 416; 575 |

The whole node took 1.4 to 1.6 cores before and after.

## The changes

| | Change | By itself |
|---|---|---|
| 1 | **Low tickets and certificates are checked on a thread of their own** (`PairingsAhead`). Only such a message takes that detour, since every waking costs a starved host milliseconds. The replica still asks, and finds the answer remembered | 22 to 26 µs less in the two sound runs on the replica's thread, and none in all |
| 2 | **Parents stay bitmaps from the wire to the graph** (`Layer`, `LayeredParents`). A held event has no array of them. A walk over new ancestors lists each once, and a round remembers its lowest lot and who has the same sources | 12 µs less, and a quarter of the collector's time. The log's thread rose from 10 to 14 µs |
| 3 | Checked events and own tickets do not wake the thread, and its queue has no lock | 12 to 13% fewer wakings with 2 to 5 together. No time that could be told from the noise |
| 4 | Slots are spelled out only for few events, and absent parents are found by bitmaps | 2.4 kB less garbage an event (counted). No time that could be told from the noise |
| 5 | **A peer's turn is a round of its messages,** and not one. Near peers send about 2.9 a round and far ones 2, so a backlog was all theirs, and the others' events were read only to wait | Simulated, 61 nodes on shared hosts, two seeds: 11 and 9% fewer events wait. The p99 went from 1,769 to 1,507 ms, and from 1,376 to 1,401 |
| 6 | The log lists an event's parents layer by layer | One run at 8,000 a second on a crowded machine: its thread is back at 0.12 of the links', from 0.16 |

## On 300 real nodes

One run each, on the same throttled machines. The later build has 1 to 3 and half of 4, but also another collector, whose barriers cost every thread, and much else. Milliseconds a second, for the median node:

| | Events a second | The replica's thread | Links | Pairings | Log |
|---|---|---|---|---|---|
| Healthy, `334dfbe71` | 2,411 | 306 | 269 | | 40 |
| Healthy, `45e7566a9` | 2,236 | 238 | 272 | 53 | 58 |
| 201 up, before | 497 | 135 | 177 | | 15 |
| 201 up, after | 611 | 139 | 198 | 18 | 18 |

So an event went from 127 to 106 µs, and little but the first change shows there. The kill still stopped receipts for 5 s, for one node whose full machine left its replica 0.18 core.

## What failed, and wrong guesses

| | |
|---|---|
| Reading the roster's tables ahead of each batch of signatures (`777ce51b8`, removed in `929fb8e06`) | Fetching from them is a tenth of the links' thread. The sum fell from 13.1 to 7.8% of that, and the reading took 7.5. A signature touches 30 kB, and the misses had overlapped already |
| Ticks at most every 10 ms | Not built. It was thought to save 0.09 core. But most of a tick is work that each round needs once. Waking and the rest are about 0.03, which a full thread does not pay, and every step would wait longer |
| Walking absent parents from the child's own creator | `FallingBehindTest` failed: which of them a ration pulls depends on the order. The old order is kept exactly |
| Delayed acknowledgements | Not built. By our understanding of TCP's timer, only about a third could ride with an event, and none with packets of 1,500 bytes |

## What stands in the way

**The limit** on the replica's thread is about 16 µs an event (estimated): 5.3 for SHA-256 over 9.6 kB of parents' hashes, 6 for some sixty cache misses, 2 for a round's signing and ordering, and 2 for waking. For the links it is about 33, of which the kernel has 25.

- **The replica's profile is flat now.** The fingerprint is 13%, waking 8%, making and pushing the own event 11%, and no other piece over 5%. The fingerprint could be reused in parts only if what is signed changed.
- **The links' thread is now the busier one.** Sending is a quarter of it, events' signatures a fifth, decoding a sixth, and receiving and decrypting another sixth. Each is paid for every event and peer, so it takes fewer events, or links on several threads.
- **An event in a backlog** costs 32 to 39 µs with a warm cache, of which keeping track of its parents is half (`AdmissionBenchmark`, measured before absent parents were found by bitmaps).
- **An own event leaves late on a starved host.** With 201 real nodes up it left 7 ms after its making at the median node, but after 28 to 56 ms at six whose hosts took 28 to 54%. Every round waits for those. Their log's thread ran only 4 ms a round.
  The likely cause is a chain of about ten wakings, half of them in the journal's commit for an appending sync. Segments that are written in place would spare those. That changes how a torn write is told from corruption, and was not tried.
