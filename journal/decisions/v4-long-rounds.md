# Events that fit long rounds

**The problem.** With 201 of 300 [real nodes](v4-where-the-time-goes.md) up, rounds took 705 ms, an event held some 140 actions, and idle machines carried 33,000 actions a second of 40,000.
A trace of every event's size and arrival, on [throttled hosts](v4-throttled-hosts.md), showed four causes. All the changes are pacing, and none bears on safety.

| | Cause | Change | Mutant |
|---|---|---|---|
| Room | A creator left room in its allowance for its last event, so two in a row shared 35 KB. But when everybody is needed, all the sources of a peer's next event name that last one, which confirms it | With a bare supermajority an event may have its full 32 KB. If seats come back meanwhile, it may be passed over for a round | `half-full-events-with-a-third-down` |
| Length | Events were sized for rounds of at most 400 ms, and peers seemed to have room as long as their links had | Up to a second. A peer is full when its events are | `full-events-seem-to-have-room` |
| Lateness | The last events of a round came from the slowest hosts, and were as long as any | With no seat to spare, a node takes the time by which it is late off its upload | `late-nodes-carry-as-much` |
| Following | The length was the mean of nine rounds. While rounds grew, events held 6 to 12 KB where 16 were wanted, for ten rounds, and the busiest nodes' queues grew to seconds | The median of three, and a round that drags on may bring twice the usual | `long-rounds-get-short-events` |

**What each gains.** Simulated, with the library, p50 / p99 in ms, one seed each, so a few hundred may be chance. A third are killed, at the peak's mix.

| | 300 nodes, 40 ms a MB, 12 s | 151 nodes, a quarter of the rate and links, 160 ms a MB, 14 s | 300 nodes, the hosts as they are, 8 s | Those, behind a freeze of 3 s |
|---|---|---|---|---|
| Before | 2,654 / 6,390 | 1,753 / 4,227 | 1,622 / 2,687 | 3,162 / 7,406 |
| Room and length | 2,933 / 6,357 | 1,655 / 3,949 | | |
| and lateness | 2,425 / 5,472 | | 1,704 / 2,769 | 3,293 / 7,438 |
| Room, length and following, in its first form | | 1,810 / 2,982 | | |
| Room, length, and rates that remember two rounds. Not kept | | 1,851 / 4,030 | | |
| Room, length, and half of the link for any event. Not kept | | 1,868 / 4,063 | | |
| **All four, as kept** (and [the next entry](v4-a-needed-node-comes-back.md)'s changes) | 2,621 / 5,734 | | **1,606 / 1,999** | |

Room and length were not measured apart. They raise what a round can hold from about 25,000 actions to 45,000 (calculated), and in the first column they cut the batches declined from 17,829 to 10,496. Behind the freeze, the first
three changes had the p99 of a second back under 2.5 s two seconds sooner.

**What it costs elsewhere.** With both entries' changes, the 64 waits of `sim --check` rose by 0.6% on average, and all keep their limits. `full-links` fell from 1,012 / 1,565 to 762 / 1,401. Four rose by over 4%: the p99 of `slow-third` with the library
from 1,221 to 1,278, the healthy p99 of `fork-bomb` from 823 to 872 and of `hoard` from 688 to 766, and **the p99 of `one-busy-node` from 1,909 to 3,031.** That one is probably chance: seeds 4 to 6 had 1,794, 3,408 and 1,827 before, and 1,663, 3,015 and 1,999 after.

No scenario guards these changes, only the mutants' tests. One was tried at 31 nodes, with a third killed, five more delayed by 300 ms and 30,000 actions a second. It gave 6,619 before and 6,849 after. Below 128 seats the payloads of a round
are limited to 4 MiB in all, which probably bound first.

**Where that leaves the aims.** At 300 simulated nodes with the library, one seed each, without the final audit:

| | p50 / p99 | Aim |
|---|---|---|
| `peak --peak-seconds 8 --hosts throttled` | 819 / 1,155 | 700 / 1,000, missed |
| `third-down --peak-seconds 12 --hosts throttled` | 1,556 / 2,605 | 2,400, missed in the first seconds after the kill. Later ones have 1,600 to 2,100 |
| The faults of `crashes.json` within 52 s, on throttled hosts. The pause and the slow links then meet nodes that are still catching up | 1,729 / 3,686 | 2,400, missed. The worst seconds have 2,600 with 201 up or nodes returning, 3,800 at the pause and 4,900 when the links slow |
| `slow-hosts.json`, with its faults for 12 s | 791 / 1,278 | 5,000 |

**Wrong guesses.**

- That the cap was the trouble. With rounds of 300 to 500 ms it hardly binds, and lifting it alone only made rounds longer (459 to 512 ms). It matters at the real 705 ms, which the simulator does not reach.
- That late nodes would gain in any case. With rounds of 300 ms the last node is late for what it has to read, which nobody can spare it.
- The first form of following let any round bring a second's worth. The first event after a stall or a change of epoch then took all at once, which `EndOfAnEpochTest` showed.

**What is left.** Nine tenths of a round's events have come after 150 ms. The other 150 go to the slowest hosts, reading the round before. Only payload that travels apart from the events would take that off the path.
