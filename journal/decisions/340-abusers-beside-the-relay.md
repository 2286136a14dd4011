# Abusers share a node's link without going through the relay

**Problem.** A review crashed and starved nodes with seven kinds of client, by hand. No workload could repeat that, so no defence
could be measured, and P7 could not be checked.

## The link

With `--wan` an abuser must compete with consensus for the node's 200 Mbit/s.

- *Through the relay*, like a peer. Not built: the relay holds up to 4 MB for each connection, which is 16 GB for `unread` at four nodes, and
  would read on the abuser's behalf what the abuser must leave unread. It also hides the source address, and needs two more sockets for each connection.
- *Beside it* (chosen). The abuser connects directly, books its bytes on the same two throttles as the relay (`NodeLink`), and reads the
  next piece only when the last has crossed. `downloads` then drew 181 Mbit/s from each node. It has no round trip, which only makes it stronger.

## The sockets

A process here may open 20,000 files, and so may a node. Inside the runner, `connections` could hold a quarter of that for each of four nodes, so it would
pass against any node that accepts more than 5,000. It therefore runs in a process of its own for each node, and reports its bytes for the link every 20 ms.

## What they do to a node without defences

The node is that of "Run a workload's abusers, check P7, and report quotas, connections, disks and the time to vote" (`10ad125`). The workload is
`abuse.json` without its wipe and with 20 s for each abuser, in the order below. Other work was loading the machine, so the waits are noisy; each is one run.

    ./commons bench FILE --nodes 4 --wan --member-factor 0.1 --rate-factor 0.5 --state-gb 0.05 --node-heap-mb 3500

| | p50 / p99 ms | What it achieved, over four nodes |
|---|---|---|
| none | 270 / 356 | |
| `bad_signatures` | 20,054 / 33,161 | 1.1 million signatures checked; 686 of 3,998 honest actions a second were receipted |
| `downloads` | 4,489 / 15,532 | 1.8 GB. The wait is mostly the backlog of the phase before |
| `connections` | 281 / 395 | every node full, and 427,000 connections turned away |
| `posts` | 475 / 705 | 12,118 posts, 200 MB, kept for ever |
| `actions` | 1,417 / 3,490 | 1.3 million positions |
| `bloat` | 1,499 / 3,916 | 731,000 actions that succeeded |
| `unread`, first form | 3,736 / 7,471 | 278 million requests |
| `unread` as it is, alone for 30 s | no answer | **all four nodes ran out of memory**; 90,351 of 179,912 given up; P7 false |

The last row ran the same node with the `unread` of "Free the client model of sockets and clocks, and add --client library" (`84caa80`).

**A wrong guess.** The first `unread` gave equal turns to four kinds of request, thinking that large answers cost most. They do not: a node stops answering a
client that does not read, and what it then holds is a record for each *request*. Six connections in seven now send the shortest request there is.

**What the waits do not show.** `connections` hurts only newcomers, and the shared client connected before it began. Run it with `devices` to see the harm.
`posts` and `bloat` fill the disk and the heap more slowly than a phase lasts, so look at `achieved` and `node_disk_mb`.

## With the fair door and the quotas

At "Encode and hash a long block on several threads, and charge simulated nodes for payments as measured" (`c973279`), at full size, three times on an otherwise idle machine of 32 AMD EPYC cores:

    ./commons bench workloads/abuse.json --nodes 4 --node-cores 4 --wan --state-gb 0.2

Every run kept P1 to P7, gave nothing up, and had nothing refused for quota. The wiped node served after 19.6, 18.5 and 18.4 s.

| Phase | p99 ms | Reads' p99 ms | What it achieved in the first run, over four nodes |
|---|---|---|---|
| none | 510, 475, 446 | 35, 26, 17 | |
| `unread` | 434, 420, 408 | 58, 53, 45 | 1,399 MB sent |
| `bad_signatures` | 397, 504, 520 | 20, 18, 20 | 2.6 million forgeries sent |
| `downloads` | 385, 408, 457 | 13, 13, 12 | 1,471 MB drawn |
| `connections` | 422, 424, 397 | 28, 25, 25 | 78,984 held at once, counting those that the kernel had accepted for the node |
| `posts` | 1,253, 1,368, 1,245 | 432, 557, 358 | 509 of 18,168 ordered. Its first second is the slowest |
| `actions` | 635, 483, 586 | 13, 12, 11 | 28,051 of 2.6 million ordered |
| `bloat` | 532, 492, 532 | 11, 11, 10 | 5,845 of 1.4 million ordered |
| the wipe | 2,540, 2,540, 2,556 | 2,007 each time | the fixed client waits 2 s for the node that is away |

**Runs that went worse,** all on a machine shared with other work (load 25 to 100 on 32 cores), one each:

- The same workload without `--node-cores`, where a node got about one core, collapsed into retries in its first phase, before any abuser, and did not recover: 443,122 of 2.3 million given up, with every promise kept.
- At 6,000 actions a second and 15 s for each abuser, `actions` gave p99 2,179 ms, all from its first three seconds.
- With every member on a device, 100 actions a second, and 20 s of abuse against the busiest node alone, p99 was 684 ms under `connections`, 631 under `bad_signatures`, and
  **2,146 under `unread`**. So a newcomer, who has earned no rank at the door, fares worse than `abuse.json`'s long-lived connections show. Over TLS `connections` held only 6,882.

**An open failure.** `AbusersTest` on two cores (256 MB heaps, TLS, every abuser for 12 s against node 0) once broke P6 and P7. After `connections` and `unread`, node 0's process
lived on, but it proved no read for the two minutes that the check waits, and did not answer the last request for its metrics. The same workload passed when run once more to get a thread dump. The cause is not known.
