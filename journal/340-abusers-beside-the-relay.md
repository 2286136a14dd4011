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
