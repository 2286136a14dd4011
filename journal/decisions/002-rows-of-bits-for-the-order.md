# Rows of bits, and skipping parents

**Problem.** A wide event at 300 nodes has 300 parents, each with a newest event per creator: 90,000 comparisons, then
a count of 300 endorsements for each of 300 witnesses. The budget is 60 µs per event, and the aim was 20.

**Measured** with `lab/microbench 'OrderBenchmark.add$'`: 30,000 events on the target's delays, one per node every
100 ms; admission, elections, ordering and garbage collection included. It is wall time on one thread of a shared Xeon
that other work kept busy, at times beyond its cores, so differences under a third mean little.

| Merging the newest events | Commit | µs per event |
|---|---|---|
| an array of shorts, and a branch-free `max` for the compiler to vectorise | 6cf8b44 | 84 |
| rows of bits, 64 creators at a time, parent by parent; no count when nothing new can be strongly seen | eb933d9 | 50, 52 |
| the same rows, one row at a time across all parents | ad3021b | 76 |
| **parent by parent, skipping a parent that an earlier one descends from** | 9872cfb | **37, 46** (all judges: 41) |

`draft` went from 63 to 27 µs. A held event costs 1,920 bytes besides the event itself.

**Wrong guesses.** The array of shorts was expected to take under 10 µs; by the profile it took about 45. Going row by
row has no unpredictable branches and was expected to win; it lost, and allocated 32 KB per event.

**Skipping is exact** only if a child's entry for a creator is never lower than its parent's. The first version let a
liar's event replace a higher slot of its own. Now the table keeps the highest, and the event stands for its creator
only in the count.

**Missed: the cost is not independent of forks.** Witnesses are counted by the binary digits of their fork numbers, so
it grows with the logarithm of the forks per slot. A split witness is also never strongly seen, so it is counted again
at every event. With 99 forkers who are never shunned (`-p historiesPerForker=2,16`):

| Histories per forker | µs per event |
|---|---|
| 2 | 90 (all judges: 116) |
| 16 | 258 |

Bounded, but over the budget while it lasts. It relies on gossip to stop naming forkers. The aim of 20 µs is missed too.
