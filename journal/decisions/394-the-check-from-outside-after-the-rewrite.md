# 394. The check from outside, after the rewrite

**The problem.** Since b8db2d5 the replica was rewritten, and the ledger gained quotas, rulings, frozen accounts and pay runs. The authors of each
adapted `lab/outside` themselves. Somebody who wrote none of it read `git diff b8db2d5 -- lab/outside` against the documents.

No check had been removed or loosened. But the new promises were checked thinly, or not at all:

| Found | Now |
|---|---|
| The model knew of freezing, but nobody was ever frozen, and `frozen` did not count as a refusal | a member is frozen and thawed while it pays |
| `over-quota` counted as a refusal, but no account came near a quota | a member floods its quota for failures |
| Each member had two names for runs, so fresh runs grew rare. No row's own receipt was fetched, and no run was read | a treasury pays a new run every few seconds, and does both |
| Only the number of a ruling's names was checked | none may be an honest node's |
| A payment refused with a verdict that the model did not know passed (as before) | it does not |
| Any death by `SIGKILL` was taken for a fault's, though the kernel kills so too (as before) | only one that a fault sent; on separate machines, still any |

**Which quota to flood.** That for failures is the smallest: with its overdraft it takes 2 MiB to fill, where `personal` takes 8, and every block is
fetched again from every node. All go through one mechanism. The flood is sent at once, so that it gets past the entry nodes and the rules must stop it.

**What failed.** The first run with a flood reported the quota exceeded by 14 KB, twice. QUOTAS.md said that an action "needs room", and the check took that for
room for all of it. The ledger asks for any room at all, on purpose, so that small actions cannot keep a large one waiting. The document was mended, and the check now demands
that no failure follows the one that spends the overdraft: one action more than its first form allowed. The same record was checked again, and not made anew.

The treasury draws from a stream of its own, so a seed's faults are what they were. The runs on the new code are in [600](600-the-runs-from-outside-on-version-1.md).

## The runs up to b8db2d5

### On 31 machines

Each node had a virtual machine of 2 cores, 40 ms from every other. A loss of power discarded its unsynced writes outside the
machine. The load was 500 moves a second for ten minutes: eight bouts of ten faulty nodes, each with a blow at all of them. The last two runs were smaller.

| Seed | Commit | Actions ordered | Faults | Result |
|---|---|---|---|---|
| 51, with `--plant` | 425c2b1 | 248,078 in 112 epochs | 88; 16 lies proved | **first reported P5 broken**, since the faults had come up to 10 s after their times. The same record, checked against their true times: kept, and all 32 plants found ([journal 190](190-a-timetable-for-separate-machines.md)) |
| 60 | 425c2b1 | 238,156 in 37 epochs | 88; 15 lies proved | kept |
| 51, on the later code | 1707b48 | 246,012 in 113 epochs | 88; 16 lies proved | kept, against the timetable's own times |
| 91, shortened to 450 s and six bouts | 00572b3 | 187,518 in 87 epochs | 66; 12 lies proved | kept |
| 127, 300 s and three bouts, at 200/s on **one core** a node | 21a5e62 | 40,555 in 34 epochs | 33; 6 lies proved | kept, also against the faults' true times, and all 32 plants found |

The first three each had three half-and-half splits, two losses of power everywhere, and three kills of half or all. While ten nodes were faulty, a
probe got its receipt within 0.7 s in the second run; in the third, within 0.6 s in six bouts, and after 3.5 and 6.5 s in the others.
After each bout every node served again within 37 s, and in the third run within 23 s. Sixteen nodes halted, all of them forgers.

The fourth had two of each blow. Its probes took at most 0.5 s, every node served again within 21 s, and the four nodes that halted were its four forgers.

The fifth had a kill of all, a half-and-half split and a loss of power everywhere. To fit one core, its nodes had `event-millis = 120` and
`-XX:TieredStopAtLevel=1`. Its probes took at most 0.9 s, every node served again within 31 s, and the two nodes that halted were its two forgers.

### On one machine

All were on one machine of 32 cores that others kept busy, at a load of up to 110. Each had 240 s of faults at 500 moves a second,
unless it says otherwise. The commit is the nodes'. A run that failed was replayed with the same seed and schedule.

| Seed | Nodes | Commit | Actions ordered | Faults | Result |
|---|---|---|---|---|---|
| 2 | 7 | e1589b3 | 99,566 | 24 | kept; no liars or power losses yet |
| 11 | 7 | 1c3a400 | 82,093 | 16 | kept |
| 21 | 4 | 1c3a400 | 113,909 | 16 | kept |
| 12 | 7 | cd92ec6 | 112,262 | 27 | kept |
| 24 | 5 | 16e7a24 | 101,452 | 17 | kept |
| 22 | 4 | cd92ec6 | 157,906 | 18 | **P6 broken**: an empty disk never found its peers ([journal 111](111-finding-peers-whose-keys-have-all-changed.md)) |
| 22, again | 4 | 16e7a24 | 16,755 | 2 | **failed**: the recorder was too slow ([journal 110](110-a-checker-that-shares-nothing.md)) |
| 22, a third time | 4 | after 48d23e1 | 119,375 | 18 | kept |
| 23 | 4 | 9d81924 | 82,191 | 5 | **failed**: the recorder proposed an impossible change for ever |
| 23, again | 4 | ebcc405 | 108,333 | 19 | kept |
| 13 | 7 | 3060519 | 112,731 | 24 | **P6 broken**: rivals never settled ([journal 112](112-what-a-node-may-say-after-coming-back.md)) |
| 13, again | 7 | 7cb8828 | 108,998 | 24 | kept |
| 25 | 4 | 25a98eb | 113,840 | 16 | **P6 broken**: the same |
| 25, again | 4 | fc02f66 | 113,671 | 17 | kept |
| 14 | 10 | dc25301 | 101,787 | 20 | **P6 broken**: an old disk answered too soon (journal 112) |
| 14, again | 10 | ebcc405 | 106,882 | 26 | kept |
| 3, with `--plant` | 7 | fc02f66 | 120,530 | 27 | kept, and all 24 plants found |
| 32, 120 s at 2,500/s | 4 | c147cb2 | about 230,000 | 2 | **failed**: a paused node had not caught up in 120 s. The links then ran through the recorder's saturated thread, which is the likely cause. Its other checks were not read |
| 32, again | 4 | c147cb2 | 442,180 | 6 | kept, with the relays on their own thread |
| 3, with `--plant` | 7 | 70e42ae | 110,223 | 24 | kept, and all 24 plants found |
| 41, with `--plant` | 7 | 062e2bd | 117,117 | 29 | kept, and all 24 plants found |
| 55, 35 minutes at 300/s | 7 | 425c2b1 | 517,261 | 67 | kept. The record took 825 MB, and checking it about 40 s and 2.6 GB |
| 63, 420 s at 300/s, with `--plant` | 7 | 8440194 | 119,804 | 9 | kept, and all 32 plants found. Short of processor time, the recorder took 119.9 of its 120 s to vote two nodes back in |
| 71, stopped after 12 minutes | 7 | b1c25fc | | 63 | no verdict: stopped to start again on the next commit. Nothing expected had failed |
| 71, **an hour** at 300/s | 7 | 1707b48 | 948,732 in 774 epochs | 245; 24 lies proved | kept |
| 87, **an hour** at 300/s | 7 | 00572b3 | 966,864 in 875 epochs | 239; 27 lies proved | kept. Every node served again within 48 s of each bout |
| 135, **an hour** at 300/s | 7 | 21a5e62 | 949,719 in 809 epochs | 233; 22 lies proved | kept. Every node served again within 54 s of each bout |
| 151, **an hour** at 300/s, on five cores | 7 | c45f711 | 969,645 in 941 epochs | 258; 25 lies proved | kept. Every node served again within 49 s of each bout. A first run of this seed ended without a verdict when its machine was shut down |
| 139, 280 s at 300/s | **46** | 21a5e62 | 78,909 in 30 epochs | 49; 7 lies proved | kept, and all 32 plants found |
| 155, 280 s at 300/s | **46** | c45f711 | 88,333 in 39 epochs | 63; 8 lies proved | kept, and all 32 plants found. It drew two losses of power and flapping links, but no split |
| 159, 20 minutes at 300/s | 7 | f0d8416 | 316,186 in 272 epochs | 105; 11 lies proved | kept, and all 32 plants found |
| 163, 20 minutes at 300/s | 7 | cbd824e | 316,689 in 250 epochs | 95; 10 lies proved | kept, and all 32 plants found. No split lasted the ten seconds after which that commit acts |

The 46 nodes shared 21 cores, so each was given `event-millis = 200`, by a wrapper: `outside.js` has no option for it. In seed 139, 15 were faulty in each of three bouts, and the blows were
a split, a loss of power everywhere and a kill of all. The roster had 41 to 46 seats, so the depth was 8, as at 300 nodes, for nearly nine blocks in ten, and 9 for the rest.

The shorter runs, made while writing it, kept every promise. In no run whose verdict was read was P1 to P5 broken.

Those at 70e42ae and 062e2bd were made after the late changes to the node, by someone who had written neither it nor the checker. In them three
nodes halted, each seconds after it was set to forge, because its own block was not the certified one. Reading those changes found
one bug that no run had shown: while its signature threads stayed busy, a node kept the actions of every event that they passed over
(`SignaturePoolTest`, fixed in 480fa08).

**Seeds.** Four of 100,000 fresh seeds failed: three through the checks, and one through the node. All are mended, and are tests in
`FailedSeedsTest`. In 17 the exception above occurred. Later sweeps found two more, which are mended and are tests too: a flood that ran the simulator out of memory, and, once in 52,000 seeds,
a stall that never ended. 20,000 passed at cbd824e, with the exception in 4. A fault as rare as that last one could well hide in so few. [Journal 362](362-the-benchmarks-up-to-b8db2d5.md#simulated) has the counts.

**Fuzzers.** `lab/fuzz 600` at c45f711 gave each of the 13 decoders ten minutes, and from 12 to 197 million inputs. It found nothing.

**At 300 nodes** only `commons fleet` has checked the promises. It found one bug, which halted seven honest nodes and is mended. Its report of
P6 broken in `crashes.json` was traced to its own probe, but that run was not repeated ([journal 362](362-the-benchmarks-up-to-b8db2d5.md#300-nodes)).
