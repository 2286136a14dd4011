# The rule apart from its tables

**Problem.** The ordering rule should be about 600 lines that can be read beside the paper. It was spread through one flat
package of 1,391 lines. `Hashgraph` (282) admitted events, checked their rounds, ran the elections, asked the memo and answered
look-ups, and `Ordering` built the memo's keys.

**Options.**

1. Shrink the whole module to 600 lines. That means giving up the rows of bits ([002](002-rows-of-bits-for-the-order.md): 84 µs
   an event without them) and the memo ([003](003-a-memo-that-cannot-change-an-answer.md)). Not built.
2. Keep both, and move them out of the reader's way.

**Choice.** The second, in 2ead769. The rule is five classes, one for each step of the paper: `Lineage`, `Division`, `Election`,
`Ordering` and `Consensus`, 588 lines with their comments and imports. The tables are in `view` and `store`. A reader still takes
two things on trust from `view`, which the naive `Twin` checks: the choice of each creator's newest event, and the counting of
endorsements. The module as a whole grew, to 1,583 lines: the price is imports and accessors.

**What stayed.** `Judges.ALL` lost on speed ([005](005-wide-pushed-events.md)) and no node uses it. But it is the paper's rule, and
without it the code could not be compared with the paper or with Hiero. Invariant H5, that the rounds held are consecutive, is gone:
`Rounds` now has no way to open any round but the next.

**Speed.** `lab/microbench 'OrderBenchmark.add$'` gave 42 and 110 µs before and 44 and 103 after, on cores so busy that this says
nothing. So a throwaway driver ran that benchmark's method for both versions in one JVM, in turns, 15 times each, and took the
thread's processor time, which leaves out the collector. The medians were 30.5 µs before and 30.4 after, and in a second run 36.7
and 37.0. A held event still costs 1,920 bytes.
