# A load generator with room to spare

**The problem.** The generator called itself a bottleneck in every run of `overload.json`, and once ran out of sockets without
saying so. It is to offer 150,000 actions a second with their reads, or 10,000 new TLS connections, on 16 cores.

All figures are real, from one run each. **The machine was shared,** at a load of 30 to 70 on 32 cores, so processor time
counts for more here than waits do. Neither target was run at its full rate, for want of 16 free cores.

## Where its time went

async-profiler, on the old generator with four cores, against four real nodes that were far over their capacity (library
client, 1.8 million requests, 4.4 million retries): the collector 85 s, the connections' threads 78 s, the four loops 76 s,
signing 18 s, drawing 5 s. No method stood out. A backlog is millions of small objects, and each touch of one misses the cache.

Nodes cannot take 150,000 a second, so the rest was measured against a throwaway sink. It checks and executes nothing, but
certifies a block every 100 ms, and answers with true receipts and proofs, all of which the generator verifies as usual.

| For each action of the peak's mix, with its read | Measured at 100,000 a second, on 9 cores | Its floor, estimated |
|---|---|---|
| Signing | 17 µs (from the first profile; part was signed ahead here) | 7: one multiplication |
| Encoding, decoding and verifying | 21 µs | 5: about 40 hashes |
| The clients' logic and record | 6 µs (15 with the library, at 30,000) | 2 |
| The collector | 11 µs | |
| Drawing | 1.3 µs, on one thread | |
| **In all** | **56 µs: 8.4 cores at 150,000** | |

That run had every one of 1,400,375 receipts, and the p99 of its lateness was 8 ms. Its busiest lane of four used 0.18 core,
and its busiest connection thread of nine 0.44. With 16 cores there are twelve of each, so at 150,000 the second comes to about
half a core. It did flag two seconds without rest, in which such a thread queued behind other work.

A visit of five requests on a new TLS connection costs 0.95 ms: 2,500 a second took 2.4 cores of four, so **10,000 take 9.5
cores**, on 16 threads. Most of it is BoringSSL and the kernel. They hold about 15,000 sockets, and this machine allows 20,000.

## What changed

| Change | What it gains by itself |
|---|---|
| One machine with up to twelve lanes, instead of one or four whole machines | At 40,000 a second in a storm, the busiest loop fell from 0.42 core to 0.14. The traffic is drawn once, and the order is fetched and checked once, where it was four times |
| Timers in a hash table of milliseconds; policies in an array | Not measured apart. All loops together cost no less than the old one (0.47 against 0.42 core), since each wakes every millisecond |
| One budget of memory for all lanes, with a call counted at 600 bytes | Twice the open calls in the same heap, and no lane runs out before the others |

So a request costs what it did. The gain is that no one thread carries much. A gateway's lanes share one `Spill`, and a load
has as many connections as before, so the nodes see the same clients.

**Collectors,** in a storm of 4.9 million refusals (fixed client, 40,000 a second against a sink that takes 20,000):

| | Cores in all | Of them the collector | Lateness, p99 / most |
|---|---|---|---|
| ZGC, as before | 2.15 | 0.61 | 4 / 11 ms |
| Shenandoah, with huge pages and compact headers | 1.83 | 0.36 | 5 / 47 ms |
| The same, generational | 1.67 | 0.24 | 4 / 23 ms |
| G1, likewise | 1.40 | 0.12 | 34 / 70 ms |

We had guessed that the collector would decide. ZGC stays: it is the most punctual, every JDK has it, and the cores are there.

**Tried and dropped:** sparing played nodes the looks that find no supermajority. Their thread went from 34 s to 32, since
its time goes into the 2,400 events a second that it does make. At 300 nodes it needs 0.55 core. Spreading it over threads
would change the pace that the real node has always been measured at.

## What it still cannot offer

**The fixed client's storm against nodes that stop reading.** It sends four copies of each open request every 2 s, and each
is held until it is answered. Four nodes of one core, offered 45,000 a second for 6 s, answered 4.9 million of about 11 million
calls with a refusal. A heap of 10 GB was too small, and the report said so, while no thread was busy for more than a third of a second.
24 GB hold 13 million calls. Keeping a copy in a few bytes until its socket has room would need the library to say when that is.

## Saying so

Requests that found no socket were counted, but the verdict never read that count. It now does, and also names the system's own
refusals of a port or descriptor, connections that were closed for room and needed again, and lateness of over 100 ms and a
tenth of the p99. Answers that queue for a busy thread make nothing late, so Linux's scheduler is asked, each second, how long each thread
ran or queued.

## Visits, slow hosts, and the one real node

- **Visits** arrive at random, and their requests follow at fixed gaps. Handing each arrival to the longest waiting visit was
  not built: on paper all visits would begin and end in waves. The payment comes last, or reads would wait behind its receipt.
  Requests take turns on one connection, or a freeze of 5 s would need 64,000 sockets. The simulator lets them overlap.
- **`throttle`** stops and continues the process, as a quota does, since a control group needs a privilege. `slow_disk`
  preloads a library that waits before each sync.
- **Played nodes** take back the batches that they offered to a silent node, pull the events that they missed, and serve from a
  thread of their own. Among 16, at 6,000 a second, the real node served 3.5 s after a pause and 29 s after a wipe, of which it
  listened for its former self for 17. With `--full-quotas` it loaded a snapshot of 420 MB from them. They do not look for forks.
- `phone-freeze.json` among 300 was run at a tenth and a quarter of its rate. At a tenth the p99 was back under 1 s two seconds
  after the pause. At a quarter it stayed at 3 s from before the pause on, with the node's niced handshake threads on shared cores.
