# 731. Where forks and hoards lose their time

**The problem.** At 300 nodes [620](620-one-allowance-against-hoards.md) missed all its aims, and `liars` and `withhold` had not been run. Each node's counters, printed in every sweep, showed where the time went.
All figures are simulated, on quiet hosts, with the library's client and the costs and pacing of `03dea6fc`. Each is the p99 in ms of one run, in a peak of 4 to 6 s, so it is nearly the longest wait.

| 300 nodes, a tenth of the rate | In 620 | Now, under a fresh seed | Of members whose first node is honest | Aim |
|---|---|---|---|---|
| `fork` | 3,702 | **1,581** | 1,278 | 2,000 |
| the same with eight branches | | 2,490 | 2,474 | |
| `hoard` | 2,834 | 2,294 | 1,819 | 2,000 |
| `withhold` | | 2,425 | 1,540 | 2,000 |
| `hoard-for-each`, no payload, 2% of the rate | 7,340 | 5,079 | 4,391 | 5,000 |

`liars`, at the full rate and with a peak of 20 s, had 1,819 before any of this. `fork` at the full rate had 3,375: its forks were over after 1.1 s, and the rest was a backlog in rounds of 230 ms, with a third out.

## Forks

All forks had reached everyone within 600 ms. Then came polls, which need an answer from each of the 201, twice. Among 40,000 links some packet is always lost, so they took up to a second.
And there were two such rounds, since nodes that had not been held up had seen no proofs, and built on the next forks.

| `fork`, 300 nodes, the seed that was traced | |
|---|---|
| As it was | 3,277 |
| A new proof goes on to eight peers, and the first page of forks is as long as the link allows | 2,654 |
| And an allowance takes several events of a slot, each but the first paying for its parents' names. A forker's pushes are dropped | 2,441 |
| **Only the fullest slot pays, beyond two.** Kept | At the full rate no tip was passed over |

One event in a slot had been the rule because of the names at the floor. But only one slot is at the floor, and packed they take 40 bytes for 72. So that part of the bound rises only from 0.74 to 0.82 GB.
**This helps against few branches,** which include an honest node's rollback. Liars can choose more.

| Tried, and not committed | |
|---|---|
| A node backs what more back than can be lying, as in Bracha's broadcast | `hoard-for-each` at 100 nodes, three seeds: 2,982 for 3,015 |
| It makes no event for 300 ms once honest events fail to match, so that proofs come first | `fork` at the full rate: 3,441 for 3,375 |

Not built: hashes in inventories, so that near peers find a fork before it is built on. It would beat our attack, whose hoards lie for 200 ms, and not one that sends its forks just before the beat.

## Hoarded chains

A creator could push 400 ms' worth of events at once, for the sake of lost packets, and a hoard's first batch passed for that. But what a lost packet holds up has come from near peers before.
So three pushes that are news within one round now make their creator erratic. That replaces the token bucket, which also blamed everybody after a stop of the node's own.

| `hoard`, 100 nodes | |
|---|---|
| As it was | 2,245 |
| With that rule | 1,688 |
| And a node passes on to near peers only what it would build on | 1,245 |

The second cost `withhold` a little: 1,384 for 1,262, with an honest first node. At 300 a few batches still get built on. By reading, they are short or straddle two rounds.

## What is left

- `hoard-for-each` is now bound by the processor: a node checks some 13,000 forks at 10,000 a second.
- **The 40 s of full allowances stand.** It takes only 201 branches of one full event from each liar. Forks without their payloads (620) are still the only idea against that.
- Liars that delay by 120 ms ([480](480-seeds-that-aim-at-the-pacing.md)) were measured under the former rule of order, and not again.
