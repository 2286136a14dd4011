# Many small cuts in a node's cost

**The problem.** A median node of 300 takes 2.0 cores at the peak, and the worst hosts [leave it 1.3 to 1.8](v4-where-the-time-goes.md). The profile is [flat](v4-a-starved-node.md), so we tried many small cuts, first
on the threads that keep a node in the graph. **They gain a tenth to a fifth of the replica's thread, which is 2 to 4% of a node.** The aim of 2.0 cores for the busiest node is not within their reach.

All times are processor time on a shared AMD EPYC with AVX-512, whose load stood between 70 and 180 on 32 cores. They drifted by a third, so trust only pairs. The old code is `06923e1f2`.

| The median node of 300 real ones, seconds 4 to 8 of the peak, `b260abcf` | Cores |
|---|---|
| `replica`; `links`; `log` | 0.35; 0.26; 0.05 |
| `signatures` and its helpers | 0.32 |
| `applier`; the trees' pool; `ledger-disk` | 0.32; 0.14; 0.10 |
| Coding and keeping history | 0.10 |
| The client API with its intake | 0.11 |
| The compilers; the collector | 0.14; 0.06 |

## The replica's thread

| | Old | New |
|---|---|---|
| `AdmissionBenchmark`, side by side, µs an event | 37.4; 34.6; 35.4 | 21.9; 28.2; 30.5 |
| A real node among 299 played ones at 1,500 actions a second, µs an event in two spans of 20 s | 63.4; 63.4 | 57.6; 56.8 |
| Its `links` | 53.9; 55.6 | 54.6; 51.7 |
| How often its replica's thread was switched to, a second | 890; 910 | 781; 783 |

The real node ran once each, in turn. In a second pair the load generator starved, so that says nothing. Played peers send no inventories and, in that run, few actions.

The parts come from profiles of `sim --scenario peak --nodes 150 --peak-seconds 6 --member-factor 0.1 --client library`, in which every replica finds its caches cold. They are tenths of a second, in one run each, before and after
`00bf54ea6`. The simulator's report stayed the same to the byte. Its nodes share each event, so it does not count the reading of tags and lots, which has moved to `links`.

| Part | Change | Before | After |
|---|---|---|---|
| The cache of seen items | A payload's tags are read where it is decoded, and their rows are fetched together | 22 | 7 |
| The honest height | It is checked again only after a claim has crossed it | 10 | under 2.5 |
| Finding an event's ancestry | Parents of every round are bitmaps, and not only the sources | 27 | 19 |
| Votes | They are counted by a bitmap for each candidate | 18 | 10 |
| Tickets' lots | Each is hashed once, where it is decoded | 7 | 0 |
| The search for a rival epoch | It begins only if over a third name another | 6.5 | 2.7 |
| A sender's room in the buffer | An array for a map of boxes | 4.4 | under 2.5 |
| Who backs what | The same bitmaps. They gained nothing here, since the time goes into reaching them | 36 | 35 |
| All of the replica | | 371 | 303 |

`8a6e75c2c` then took the replica to about 280, by one pass over the parents for two. It also has the links tell all that a pass has brought at once, lets the replica skip its gathering after such a batch, and
sets no timer for an inventory that is not due. Those were not timed apart. The simulated p50 and p99 stayed the same.

**The whole node shows no gain yet.** The manual's run of one node of 300 took 2.75 cores at `7b178e366`, where `982ddb61` had taken 2.42 to 2.79. That is one run, on a machine with AVX2 only, whose host took 280 core-seconds from it.

## Forwarded actions

Each forwarded batch was checked by itself, and most hold one to eight actions, which cost 15 to 47 µs each. They now share a batch, and after one the next gather for 5 ms. With one real node of four at 16,000 actions a second,
screening took 108 ms a second before, and 36 after, beside 63 and 59 for the events' actions. That is one run each, and the generator fell behind in the second. Played peers forward far more than healthy nodes do:
four simulated ones at 70,000 a second hand on 4%. So it counts in an overload, when copies of retries meet at one node.

## Tried or weighed, and dropped

| Idea | Result |
|---|---|
| More inlining (`InlineSmallCode=1200`, `FreqInlineSize=150`) | The ledger's writer takes 6.3, 4.9 and 4.8 µs for 6.6, 5.4 and 5.1, side by side. But a whole node's optimising compiler took 21 s for 14 in its first 100 s. It pays after about two minutes, and a node that returns needs those most |
| The JDK's own limits | 4.7 µs for 5.3, and 30 core-seconds for 25 in the first 35 s. Either limit raised alone gained nothing |
| Prefetching further ahead of the allocator, or for writing | No gain. Equal runs differed by 3% |
| Affine tables for the roster's keys | Not built. By the profile it saves 6% of `links`, but making them would stall that thread for some 30 ms at each change of roster |
| Finding a forgery by a second weighted sum | Not built. By the count of products it only ties with the lanes' sums, at one forgery in 200 |
| Fewer acknowledgements by TCP | Not tried. No option of a socket delays them by a whole round, and losses would be repaired later |

**A wrong guess.** A pass over 300 parents takes 17 ns for each in a node, so we suspected that the host forbids loads to pass stores. But the same loop takes 2 to 4.5 ns when it is warm. What is dear is
to come back to it after other threads have had the core.

## What stands in the way

- **Signatures,** at 0.3 core, or up to twice that without AVX-512. Over half of it is the equations, which are [near their limit](v4-signatures-near-their-limit.md). At the client API, one forgery in 200 keeps a signature at 9 µs however large the batch.
- **The ledger,** at 0.55 core and 6.4 kB of garbage an action, is unchanged. Hashing is a quarter of it, and the formats fix what is hashed. Quotas take 8%, and no other part of the rules over 4%. For the first 4,900 blocks of ten million members, listing their cards adds 2%.
- **Of the replica's thread,** SHA-256 over the parents' names takes a tenth, and BLS about 0.04 core. Both are fixed by what is signed. The rest is cache misses in some thirty tables.
- **Of the links,** the kernel takes a third, TLS a sixth, and events' signatures a fifth. Each is paid for each event and peer.

So what is left follows the number of events and the formats. A large gain needs fewer, fuller events, or a fingerprint whose parts can be reused.
