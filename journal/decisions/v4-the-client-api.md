# The client API: several I/O threads, one table of classes, and what a request costs

All figures are from real processes unless marked. **The machine was shared,** with a load of 100 to 180 on 32 cores, and most figures are of one run.
Bytes allocated can be trusted. Processor times drifted by a third, so trust only pairs.

## The problem

An action with its read took the client API 163 µs and 25 kB, against a limit near 24 µs. One thread did all reading and writing. Five places decided
what a retry deserves. Copies got receipts of their own ([k-53](../bugs/bug-k-53-a-receipt-for-each-copy.md), [k-42](../bugs/bug-k-42-retries-keep-starved-nodes-down.md)),
and a stall started a storm of handshakes ([k-63](../bugs/bug-k-63-a-storm-of-handshakes.md)).

## Threads

A phone's request took the I/O thread 170 µs, a third of it in the kernel. At 12,700 a second that is two cores, so there must be several threads.

| Option | Verdict |
|---|---|
| A thread for each range of addresses, sharing nothing | Not built. A proxy has one address, and would have one thread and a part of the memory |
| Each thread has its part of every budget | Not built. One download would get a part of the uplink, and one gateway a part of the memory |
| **Connections are dealt out in turn. The fair queues of the pools and the uplink, and the limiter, are shared under locks** | Chosen. A job ends on its connection's thread, and an eviction is posted there |
| Actions are also checked on the I/O thread | Not built, though it was the plan. Two threads would halve the batches of signatures, and the check of a repeat may read the disk |

So a read from memory has one thread from the socket to the reply. An action still visits the intake and the desk, which wake once for each batch.
There is a thread for every two cores: more would let a flood take more from consensus.

## Costs

`ApiBenchmark 4400 8 2`, for an action and a read. Both ran at once, on three cores each, and the new one under a profiler. "Before" also lacks
the new arithmetic and gathering of signatures, which are most of the intake's gain.

| Threads | Before, µs | After | After, by itself | Before, bytes | After |
|---|---|---|---|---|---|
| I/O | 47.9 | 43.0 | 32.3 | 13,712 | 3,569 |
| Intake, with signatures | 60.3 | 22.1 | 14.2 | 5,408 | 3,038 |
| Desk | 9.3 | 6.8 | 4.1 | 2,516 | 1,470 |
| Readers of posts | 14.6 | 17.1 | 9.5 | 4,890 | 4,633 |
| All | 132 | 89 | 60 | 26,500 | 12,700 |

**That misses the limit of 24 µs.** Of the I/O thread's 35 µs in the profile, 11 are the kernel's, mostly one write for each connection in each period.
The other threads spend 6 on being woken. Both shrink as batches grow: a node that was behind, with 6,600 receipts and 3,500 reads a second, took 18 µs
of I/O, 12 of intake, 6 at the desk and 5 for posts. `ApiBenchmark 20000 64 2` did not end in time on eight shared cores, before or after. It also executes nine other actions for each of its own, which is the likely cause.
So 25,000 a second at one node is **not shown**.

The changes were measured together. Their parts come from the profiles of four cold nodes with a core each, for each receipt:

| Change | Before | After |
|---|---|---|
| Paths stay bytes from the tree to the wire (`PackedHashes`) | 5.7 µs and 2.8 kB to read them | 4.8 µs and 0.6 kB |
| A reply and its delta are written into buffers that the thread keeps | 6.7 µs and 8 kB | 2.3 µs, and hardly any |
| An acknowledgement waits 10 ms for company; a busy thread gathers for 5 ms, not 2; a wake and a turn share a write | 12 µs in writes | 9.5 |
| A record that a request looks at several times is decoded once | 3.4 kB in the intake | The intake as a whole fell by 2.4 kB |

Four more came from the profile of phones. For each request, the fair queue of the I/O thread took 13 µs and 3 kB, noting a connection's use 11, a regular
expression 3 and 2 kB, and looking at the certificate's files 2.4. The first two are now done only under contention, and the last on the handshakes' threads.
With `phone-freeze.json` at 0.13 of its rate, the I/O thread then took 0.42 core for 348,000 requests, against 0.53 for 325,000.

**Wrong guesses.** Proofs as bytes were to be the main gain. They halve the garbage, but the time is in system calls and cache misses.
A later flush was to join TLS's tickets to the first answer, but BoringSSL keeps them for that answer anyway.

**Left.** A post's proof decodes its whole page (2 µs, 2.4 kB). The desk looks at every waiting action four times a second, which took 2.7 µs an action in a backlog.

## One table, and copies

`TrafficClass` has each class's pool, weight and shedding, and `Triage` classifies. `DoorPool`, the routing in `Caller`, the second path in `Source`
and the rule for repeats in `PendingActions` are gone.

`CopyLog` is a table of fixed size, with a fingerprint of each open action and its stream. A repeat that it knows costs one hash, and eight bytes in reply.
It remembers a receipt for 5 s, since retries cross it. While a gateway leaves its answers unread, equal reads count as copies too.

`RepeatLog` and the overdue class were to go, and **stay**. They do not serve copies, but the only attempt of a member whose first node hangs during an overload.
An overdue retry first had a lane of its own, where it could overtake a turn that had begun. It goes to the front of the first attempts' lane, as before.
`OverloadStarvationTest` guards that member. The rations for archives, old blocks and relays stay too: they count bytes, not time.

## Handshakes

| Option | Verdict |
|---|---|
| A gate that lets eight begin at once, the newest first | It worked in a trial, but a flood from one address would win |
| **A connection's first turn, and a handshake's first flight, have an eighth of the weight of later ones** | Chosen. It is one more level of the same fair queue, so addresses still take turns |

The handshakes' threads now have the usual priority, and half the cores.

Four nodes of one core took 900 devices a second, each on a new connection, with the library, and all paused for 3 s. Before, 4,638 of 38,860 actions were given up,
with 43,750 retries, and the runner ran out of sockets. After, none was, with 7,844 retries, nearly all within 7 s of the pause's end, and the p99 of all was 4.2 s. One run each.

**`phone-freeze.json` was not shown.** With one real node among four played ones, old and new both had a p99 of 2.1 to 2.2 s from the pause to the end of the run, 23 s later,
though the node served 2.6 s after it and gave nothing up. Three things were seen. Reads that the lagging node relayed waited 5 s, since played peers answer none.
Among four nodes every retry of the fixed client returns to the same node, behind its device's other requests. And in most runs the runner was a bottleneck.
Whether that is all is not known. Among 31, with most clients at the real node, it fell behind its played peers before any pause, in both versions.

## Abuse, and a spike

`abuse.json` on four nodes of one core, at 0.15 of its rates and a quarter of its times, one run each. Every promise was kept, and nothing was given up.

| Members' p99, s | Calm | Unread | Forgeries | Downloads | Connections | Posts | Actions | Bloat |
|---|---|---|---|---|---|---|---|---|
| Before | 0.84 | 0.97 | 1.96 | 1.92 | 0.58 | 1.48 | 1.59 | 1.84 |
| After | 0.49 | 1.03 | 1.11 | 1.42 | 0.34 | 0.90 | 1.12 | 1.20 |

Such nodes have one I/O thread. With the fixed client at 4,000 a second and 24,000 for 4 s, beside other work on their cores, they gave nothing up,
and the p99 was 0.86 s from 20 s after the spike. That had no control.

## Warming up

`Rehearsal` now sends 24,000 signed actions, and 42,000 reads, through a client API of its own on the loopback, by streams and by short visits, with TLS if the node has it.
The node votes meanwhile, and says `starting`. It took 7.4 and 7.7 s on two and three shared cores. On a full machine it took 22 s beside real load, so it now stops
at 8 s. A node that was stopped under load skips it, since catching up needs the cores. Its gain by itself was not measured.
