# 390. An hour of attacks as a client, a member, a steward and an operator

**The problem.** P7 says that nobody can crash a node, fill it or starve others. The door, the mempool and the quotas had met only the abusers that
they were built for. So somebody who had written none of them attacked them for an hour with other ideas.

**How.** Read the code, then try each suspicion on four node processes on loopback, founded by `commons up`, one of them with TLS. The heap was 256 MB, so
clients' budget was 32 MB, unless a row says otherwise. The attacks were throwaway Python scripts; the tests named below are what remains of them. The operator
spoke the peers' protocol with its node's key. The machine was busy, so the measures are mostly exits, counters and the live heap (`jcmd PID GC.class_histogram`). Each figure is one
run. Nothing ran at 300 nodes, with the shipped heap, or beside a workload.

## What worked, and is mended

| Who | Attack | Before | After | Test |
|---|---|---|---|---|
| no key | empty WebSocket pings, never read: a pong counted 2 bytes and held 200 | **out of memory** from 60 sockets | 16 MB | `UncountedMemoryTest` |
| no key | 2,700 empty headers | **out of memory** from 1,100 sockets | 15 MB | the same |
| no key | a frame in TLS records of one byte | **out of memory** from 60 sockets | 30 MB | the same |
| no key | chunks, or fragments, of one byte | 140 and 183 MB | 22 and 25 MB | the same |
| no key | one long answer, then idle: the connection kept its buffer | 162 MB | 20 MB | the same |
| no key | a message too long, and one more in the same packet: the closed connection was counted again | 3,000 of 3,000 kept for ever | none | the same |
| no key | one request for each connection: its share left in debt, and the clock never passed it | 58,000 of 60,000 kept | the heap stays at 16 MB | `FairQueueTest` |
| no key | 22 forgeries on each connection, which then seems to wait for a receipt | 23 of 169 honest newcomers served | 157 of 157 | `HostileClientsTest` |
| no key | over TLS, a feed and then a pipelined `Expect`: Netty logs a stack trace | 1.4 KB a connection | 100 traces, then one in 20 s | `LogLimiterTest` |
| member | one nonce for every signature. All its actions had one tag, passed for seen, left the backlog uncharged, and came back ahead of everybody | 3,000 of 3,000 | none | `SeenCacheTest` |
| member | rivals for one number. Each loser's receipt was searched for, in a queue without bound that all reads stood behind | a read took 0.5 to 1.2 s, with a nearly empty index | 0.2 to 0.3 s; weak evidence on this machine | `PendingActionsTest` |
| operator | batches of 256 rows in 800 bytes, handed straight to honest nodes; then feeds on the longest blocks | blocks of 700,000 positions; **all three honest nodes out of memory** at 512 MB | 165 MB | `PayRunsTest` |
| operator | one post on each page, all erased at once: 120 bytes rewrite 11 KB | a block of 12,200, so 134 MB of pages; no exit at 512 MB | blocks of 1,024 | `AbuseTest` |
| operator | 120 connections that begin a 4 MB frame instead of a hello | 276 MB more outside the heap | 10 MB more | `MeshTest` |
| operator | call and hang up | 110 KB of log in 16 s | a line a second | `LogLimiterTest` |

Four more were found by reading, and shown only by their tests: the fine for a forgery was never levied, since it compared two different texts; the jobs of closed connections stayed
queued (`UncountedMemoryTest`); actions that expired in the backlog stopped counting while they still stood there (`BacklogTest`); and one address could push
every peer's handshake out (`MeshTest`).

The commits are 4f8c40b, 9f3e1cc, 9e61840, eda9c33, f59df74, 897142a and 7e2d4aa. Most of the attacks were one of two mistakes.

1. **Bytes were counted, and pieces were not.** The client chooses the size of a piece. Now each counts 512 bytes, wherever a decoder cuts or an encoder writes. Forbidding
   pings, chunks or fragments would have mended three cases, and broken proxies.
2. **The size of an event was trusted to bound a block.** It does not where two bytes become hundreds. A queue cannot help, since a liar goes round it, so the bound is a rule of the ledger, `BlockRoom`.

## What worked, and remains

[SECURITY.md](../../docs/GUARANTEES.md#hostile-clients) lists these. The first three were run, and so was handing actions straight to other nodes. The others in that list were only read.

- **Actions that take no position are free.** One member had 3,000 posts of 16 KB carried in 12 s and was charged nothing, by giving each an expiry 150 ms after the newest block. Rivals for one number cost
  it 50 KB for the same. The ledger cannot charge them, or a liar could drain an account by replaying its expired actions. A debt at the entry node was designed and not built: a burst large enough for a treasury
  whose actions expire in an outage, times 300 nodes, times a steward's accounts, is no limit.
- **Invitations.** One member filled another's 64 places with 128 actions, and an honest invitation then failed. Sharing the places among hosts would stop a member, but not a steward.
- **Proposals.** Of 9,000 long ones, the quota let 7,266 through, and 16 stayed open.
- **Posts fill the disk.** This is arithmetic: the largest co-op's `personal` allowance refills by about 785 MB an hour, 6,000 enrolled accounts can use all of it, and posts are never pruned. It is growth without
  bound, and it is **not mended**. The allowance is sized for honest load, so the cure is to prune posts to archives.

## What did not work

| Idea | Outcome |
|---|---|
| 36,000 random actions of every kind but rotation, with extreme numbers, by members, a steward and operators; 16,000 of them under voted budgets from zero to the largest | nothing thrown; the balances add up to the supply |
| extreme numbers in every path, parameter and binary request | a problem each time, and nothing logged |
| over 34,000 random peer messages, most of them well formed, with extreme heights, rounds and slots. No event among them was well signed | links closed, nobody halted |
| 743 well-signed events of a million empty items each, with forks, far rounds and a time of 2^63 - 1 | convicted; 26 MB; about a round a second meanwhile |
| 20,000 mangled HTTP and WebSocket conversations | only the stack trace above |
| mangled, split and abandoned TLS handshakes, to make the handshake's loop spin | the node went on serving |
| 6,000 idle or half-finished TLS sessions, to fill native memory | 10 to 14 KB each in all |
| 30,000 client hellos at the peers' port, to grow the queue of handshakes | no growth |
| the batches through the door, as a member | 167,000 positions of 5 million; the rest were not taken |
| a steward's recruits with scattered numbers, spending their reserves | 3,000 enrolled and 33,000 failed proposals, all charged; 30 MB |
| public addresses such as `http://[:]`, to break `commons discover` | passed over |
| control characters and formulas in a run's name or a post; payments to oneself in a statement | made harmless; the lines looked at add up |
| by reading: overflows in limits, ranges, roles and sums; memory freed twice; a page of numbers too long to decode; a deep tree of runs; a reader that reports damage | found nothing |

No wrong answer was found. Last, on 7e2d4aa, seven of the attacks ran at once while a node was killed and started again. A member's 253 payments were each applied once, after 3 retries in all,
the four state hashes agreed, and no heap was over 23 MB afterwards.

## Wrong guesses

- I read the loop that evicts for memory, saw that a closed connection would make it spin, and decided that none could be there. One could: resuming a read can close a socket on the spot. `AbusersTest` found that (b1b5439).
- The first test of pings passed without the mend, because a slow uplink drained the pongs. The second passed because the counter of incoming pieces hid the missing count of outgoing ones. Each new test was then run without its mend,
  but for `LogLimiterTest`, which needs the new class: that the node installs it was seen only on a real node.
- With 80 forgeries a connection the lockout failed, since memory ran out first and evicts fairly.
